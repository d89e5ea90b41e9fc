#include "rank/mpi/open_mpi_5/windows.h"

#include "rank/symbols.h"

namespace ferry::rank::mpi::open_mpi_5 {
namespace {

constexpr int flavor_create = 1;
constexpr int flavor_dynamic = 3;
constexpr int model_unified = 0;
constexpr int error_flavor = 70;

std::size_t end_offset = 0;

int succeed() {
  return success;
}

int query_shared(void* /*window*/, int /*rank*/, std::size_t* bytes) {
  *bytes = 0;
  return error_flavor;
}

constexpr WindowModule module{.query_shared = query_shared, .free = succeed};

// Those are the flavors that need no memory from the library.
int priority(Window*, void**, std::size_t, int, Communicator*, void*, int flavor) {
  constexpr int above_open_mpis_own = 1000;
  return flavor == flavor_create || flavor == flavor_dynamic ? above_open_mpis_own : -1;
}

// MPI_Win_get_info gives only the hints that somebody has subscribed to.
void keep_hint(Window* window, const char* key, const char* initial) {
  using Filter = const char*(void*, const char*, const char*);
  static auto* const subscribe =
      find_next<int(Window*, const char*, const char*, Filter*)>("opal_infosubscribe_subscribe");
  subscribe(window, key, initial, [](void*, const char*, const char* value) { return value; });
}

int make(Window* window, void**, std::size_t, int, Communicator*, void*, int, int* model) {
  reinterpret_cast<WindowEnd*>(reinterpret_cast<std::byte*>(window) + end_offset)->module = &module;
  *model = model_unified;
  keep_hint(window, "no_locks", "false");
  return success;
}

}  // namespace

ComponentHeader& window_component(std::size_t window_bytes) {
  end_offset = window_bytes - sizeof(WindowEnd);
  static WindowComponent component{
      {.project = {{"ompi"}, {5, 0, 0}}, .framework = {{"osc"}, {3, 0, 0}}},
      succeed,
      priority,
      make,
      succeed};
  return component.header;
}

}  // namespace ferry::rank::mpi::open_mpi_5
