// Makes, finds and frees windows.
#include "rank/mpi/one_sided/windows.h"

#include <dlfcn.h>

#include <bit>
#include <string>
#include <unordered_map>

#include "base/text.h"
#include "rank/device_memory.h"
#include "rank/mpi/one_sided/communicators.h"
#include "rank/mpi/one_sided/datatypes.h"
#include "rank/pmi/start_up.h"

namespace ferry::rank::mpi::one_sided {
namespace {

using window::Bounds;
using window::OwnPart;

constinit Mutex mutex;
constinit std::atomic<std::uint64_t> changes = 0;  // of the table

// Never destroyed: the program may use MPI in an exit handler.
std::unordered_map<Handle, std::unique_ptr<OwnWindow>>& table() {
  static auto& all = *new std::unordered_map<Handle, std::unique_ptr<OwnWindow>>;
  return all;
}

struct LastFound {
  Handle handle = 0;
  OwnWindow* window = nullptr;
  std::uint64_t changes = 0;
};
[[gnu::tls_model("initial-exec")]] constinit thread_local LastFound last_found;

[[gnu::noinline]] OwnWindow* search_table(Handle handle) {
  const Lock lock(mutex);
  const auto found = table().find(handle);
  last_found = {handle, found == table().end() ? nullptr : found->second.get(), changes};
  return last_found.window;
}

// The library does not use the unit.
int allocate(Address bytes, Address unit, Handle info, Handle communicator, void** base,
             void* place) {
  auto own_part =
      OwnPart::allocate(bounds_of(bytes, unit), size_of(communicator), alignment_in(info));
  if (!own_part) return fail_for_lack_of_memory(communicator);
  *base = reinterpret_cast<void*>(own_part->region().base);
  const int error =
      FERRY_MPI(_Win_create, *base, bytes, static_cast<int>(unit), info, communicator, place);
  return error != 0 ? error : take_over(std::move(own_part), communicator, place, flavor_allocate);
}

// Attributes' destructors may still read the memory, so it outlasts the library's window.
template <class Next>
int free_window(void* place, Next next) {
  OwnWindow* const window =
      changes > 0 && place != nullptr ? find_window(library.load(place)) : nullptr;
  if (window == nullptr) return next(place);
  // Open MPI lets a program free a window that it has locked.
  if (!library.is_open_mpi && window->is_accessing()) return window->fail(library.errors.sync);
  window->close();
  release_progress();
  Lock lock(mutex);
  const auto owner = table().extract(window->handle);
  ++changes;
  lock.unlock();
  return next(place);
}

int get_flavor(OwnWindow& window, int** value, int* is_set) {
  *value = &window.flavor_attribute;
  *is_set = 1;
  return 0;
}

}  // namespace

int take_over(std::unique_ptr<OwnPart> own_part, Handle communicator, void* place, Flavor flavor,
              std::vector<window::Region> shared_regions) {
  std::vector<window::Address> addresses = gather_from_all(own_part->address(), communicator);
  forget_datatypes_of_earlier_starts();
  hold_progress();
  auto window = std::make_unique<OwnWindow>(std::move(own_part), std::move(addresses),
                                            rank_in(communicator), std::move(shared_regions));
  window->handle = library.load(place);
  window->flavor = flavor;
  window->flavor_attribute = library.first_flavor - 1 + flavor;
  const Lock lock(mutex);
  table()[library.load(place)] = std::move(window);
  ++changes;
  return 0;
}

int adopt(int error, void* base, const Bounds& bounds, Handle communicator, void* place) {
  if (error != 0 || !take_over_windows()) return error;
  return take_over(std::make_unique<OwnPart>(base, bounds, size_of(communicator)), communicator,
                   place);
}

Bounds bounds_of(Address bytes, Address unit) {
  return {static_cast<std::uint64_t>(bytes), unit};
}

std::size_t alignment_in(Handle info) {
  const std::uint32_t asked =
      parse_number<std::uint32_t>(value_in(info, "mpi_minimum_memory_alignment")).value_or(1);
  return std::has_single_bit(asked) ? asked : 1;
}

int fail_for_lack_of_memory(Handle communicator) {
  FERRY_MPI(_Comm_call_errhandler, communicator, library.errors.no_memory);
  return library.errors.no_memory;
}

int OwnWindow::fail(int error) const {
  FERRY_MPI(_Win_call_errhandler, handle, error);
  return error;
}

OwnWindow* find_window(Handle handle) {
  if (last_found.changes != changes.load(std::memory_order_acquire) ||
      last_found.handle != library.handle(handle)) [[unlikely]]
    return search_table(library.handle(handle));
  return last_found.window;
}

// A program may take ferry's definition as a sign that the library has large counts. Those are
// passed in the same places as ints, so the plain call can stand in.
void* find_in_library(const std::string& name) {
  if (void* const found = find_next_symbol(name.c_str())) return found;
  return find_next_symbol(name.substr(0, name.rfind("_c")).c_str());
}

void* find_tool(const char* name) {
  void* const next = find_next_symbol(name);
  Dl_info of_next{};
  Dl_info of_library{};
  dladdr(next, &of_next);
  dladdr(find_next_symbol(("P" + std::string(name)).c_str()), &of_library);
  return of_next.dli_fbase == of_library.dli_fbase ? nullptr : next;
}

// With `_c`, the calls take large counts.
#define FERRY_WRAP_CREATION(suffix, Unit)                                                       \
  FERRY_WRAP(Win_create##suffix,                                                                \
             (void* base, Address bytes, Unit unit, Handle info, Handle comm, void* place),     \
             (base, bytes, unit, info, comm, place), require_host_memory(base, "for a window"); \
             return adopt(next(base, bytes, unit, info, comm, place), base,                     \
                          bounds_of(bytes, unit), comm, place))                                 \
  FERRY_WRAP(Win_allocate##suffix,                                                              \
             (Address bytes, Unit unit, Handle info, Handle comm, void** base, void* place),    \
             (bytes, unit, info, comm, base, place),                                            \
             return bytes >= 0 && unit > 0 && base != nullptr && take_over_windows()            \
                        ? allocate(bytes, unit, info, comm, base, place)                        \
                        : next(bytes, unit, info, comm, base, place))

FERRY_WRAP_CREATION(, int)
FERRY_WRAP_CREATION(_c, Address)

FERRY_WRAP(Win_create_dynamic, (Handle info, Handle comm, void* place), (info, comm, place),
           return adopt(next(info, comm, place), nullptr, {.dynamic = true}, comm, place))
FERRY_WRAP(Win_free, (void* place), (place), return free_window(place, next))

// A dynamic window opens all memory.
FERRY_WRAP_WINDOW(Win_attach, (Handle handle, void* base, Address bytes), (handle, base, bytes),
                  (require_host_memory(base, "for a window"), 0))
FERRY_WRAP_WINDOW(Win_detach, (Handle handle, void* base), (handle, base), 0)

FERRY_WRAP_WINDOW(Win_get_attr, (Handle handle, int key, int** value, int* is_set),
                  (handle, key, value, is_set),
                  window.flavor != known_to_library && key == library.flavor_key
                      ? get_flavor(window, value, is_set)
                      : next(handle, key, value, is_set))

// Fortran's calls do not go through C's. Its handles are ints, and MPICH gives it other keys.
static void mend_fortran_flavor(int handle, int key, Address* value) {
  if (changes == 0 || key != library.flavor_key + (library.is_open_mpi ? 0 : 1)) return;
  const OwnWindow* const window =
      find_window(library.is_open_mpi ? find_next<Handle(int)>("PMPI_Win_f2c")(handle) : handle);
  if (window != nullptr && window->flavor != known_to_library) *value = window->flavor_attribute;
}

#define FERRY_WRAP_FORTRAN(name)                                                           \
  FERRY_EXPORT void name(int* handle, int* key, Address* value, int* is_set, int* error) { \
    static auto* const next = find_next<decltype(name)>(#name);                            \
    next(handle, key, value, is_set, error);                                               \
    mend_fortran_flavor(*handle, *key, value);                                             \
  }

FERRY_WRAP_FORTRAN(mpi_win_get_attr_)
FERRY_WRAP_FORTRAN(mpi_win_get_attr_f08_)
FERRY_WRAP_FORTRAN(pmpi_win_get_attr_)
FERRY_WRAP_FORTRAN(pmpi_win_get_attr_f08_)
FERRY_WRAP_FORTRAN(pmpir_win_get_attr_f08_)
FERRY_WRAP_FORTRAN(mpi_win_get_attr)
FERRY_WRAP_FORTRAN(mpi_win_get_attr__)
FERRY_WRAP_FORTRAN(MPI_WIN_GET_ATTR)

// Intel MPI's notified accesses would go past ferry's epochs.
FERRY_EXPORT int MPIX_Win_create_notify(Handle handle, int count) {
  if (find_window(handle) == nullptr) return FERRY_MPI(X_Win_create_notify, handle, count);
  pmi::refuse("the program calls MPIX_Win_create_notify, which ferry's windows lack");
}

}  // namespace ferry::rank::mpi::one_sided
