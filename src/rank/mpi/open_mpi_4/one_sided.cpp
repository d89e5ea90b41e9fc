// Open MPI needs a component to make a window with. libferry.so takes all other one-sided calls
// before they reach the library (rank/mpi/one_sided).
#include <cstdlib>
#include <memory>

#include "rank/mpi/open_mpi_4/components.h"

namespace ferry::rank::mpi::open_mpi_4 {
namespace {

// Only a window from MPI_Win_allocate_shared has memory here.
struct Window : ompi_osc_base_module_t {
  std::unique_ptr<void, decltype(&std::free)> memory{nullptr, std::free};
  std::size_t bytes = 0;
  int displacement_unit = 1;
};

Window* window_of(ompi_win_t* win) {
  return static_cast<Window*>(win->w_osc_module);
}

int query_shared(ompi_win_t* win, int /*rank*/, std::size_t* bytes, int* unit, void* base) {
  if (win->w_flavor != MPI_WIN_FLAVOR_SHARED) return MPI_ERR_WIN;
  *bytes = window_of(win)->bytes;
  *unit = window_of(win)->displacement_unit;
  *static_cast<void**>(base) = window_of(win)->memory.get();
  return MPI_SUCCESS;
}

int destroy(ompi_win_t* win) {
  delete window_of(win);
  return MPI_SUCCESS;
}

int create(ompi_win_t* win, void** base, std::size_t bytes, int unit,
           ompi_communicator_t* /*communicator*/, opal_info_t* /*info*/, int flavor, int* model) {
  auto window = std::make_unique<Window>();
  if (flavor == MPI_WIN_FLAVOR_SHARED) {
    constexpr std::size_t alignment = 64;
    window->memory.reset(std::aligned_alloc(alignment, (bytes / alignment + 1) * alignment));
    if (!window->memory) return MPI_ERR_NO_MEM;
    *base = window->memory.get();
  }
  window->bytes = bytes;
  window->displacement_unit = unit;
  window->osc_win_shared_query = query_shared;
  window->osc_free = destroy;
  win->w_osc_module = window.release();
  *model = MPI_WIN_UNIFIED;
  return MPI_SUCCESS;
}

}  // namespace

const mca_base_component_t* one_sided_component() {
  static ompi_osc_base_component_t component{.osc_version = component_header("osc", 3),
                                             .osc_init = succeed,
                                             .osc_query = succeed,  // with priority 0
                                             .osc_select = create,
                                             .osc_finalize = succeed};
  return &component.osc_version;
}

}  // namespace ferry::rank::mpi::open_mpi_4
