// ferry carries out the one-sided calls of every MPI itself. The library still makes each window,
// which gives it a handle, attributes and an error handler, but never sees an access or an epoch.
#pragma once

#include <string>

#include "rank/export.h"
#include "rank/mpi/one_sided/library.h"
#include "rank/window/window.h"

namespace ferry::rank::mpi::one_sided {

// MPI_WIN_CREATE_FLAVOR. The library takes ferry's memory for the program's own.
enum Flavor : int { known_to_library = 0, flavor_allocate = 2, flavor_shared = 4 };

struct OwnWindow : window::Window {
  using Window::Window;

  // Calls the window's error handler, and returns the error.
  [[gnu::cold]] int fail(int error) const;
  int check_epoch(bool fits) const { return fits ? 0 : fail(library.errors.sync); }
  bool has_rank(int rank) const { return rank >= 0 && rank < size(); }

  Handle handle = 0;
  Flavor flavor = known_to_library;
  int flavor_attribute = 0;  // as the ABI numbers it
};

// Null if the handle is not that of a window which ferry has taken over.
OwnWindow* find_window(Handle handle);

// Collective. The library has made the window at `place`.
int take_over(std::unique_ptr<window::OwnPart> own_part, Handle communicator, void* place,
              Flavor flavor = known_to_library, std::vector<window::Region> shared_regions = {});

// The same for memory that the library knows. `error` is that of the library's call.
int adopt(int error, void* base, const window::Bounds& bounds, Handle communicator, void* place);

window::Bounds bounds_of(Address bytes, Address unit);
std::size_t alignment_in(Handle info);  // a power of two

// Calls the communicator's error handler, and returns MPI_ERR_NO_MEM.
int fail_for_lack_of_memory(Handle communicator);

void* find_in_library(const std::string& name);

// The definition of MPI_name that libferry.so hides, if it is a profiling tool's. Otherwise null.
void* find_tool(const char* name);

// NOLINTBEGIN(bugprone-macro-parentheses): the lists bring their own

// Defines MPI_name and PMPI_name. Within `body`, `next` is the library's PMPI_name.
#define FERRY_WRAP(name, parameters, arguments, body)                                  \
  static int wrapped_##name parameters {                                               \
    [[maybe_unused]] const auto next = [](auto... values) {                            \
      static auto* const call =                                                        \
          reinterpret_cast<decltype(&wrapped_##name)>(find_in_library("PMPI_" #name)); \
      return call(values...);                                                          \
    };                                                                                 \
    body;                                                                              \
  }                                                                                    \
  FERRY_EXPORT int PMPI_##name parameters {                                            \
    return wrapped_##name arguments;                                                   \
  }                                                                                    \
  FERRY_EXPORT int MPI_##name parameters {                                             \
    static auto* const tool = find_tool("MPI_" #name);                                 \
    if (tool == nullptr) return wrapped_##name arguments;                              \
    return reinterpret_cast<decltype(&wrapped_##name)>(tool) arguments;                \
  }

// The same for a call with the parameter `handle`. Within `expression`, `window` is ferry's window.
#define FERRY_WRAP_WINDOW(name, parameters, arguments, expression)                      \
  FERRY_WRAP(name, parameters, arguments, OwnWindow* const found = find_window(handle); \
             if (found == nullptr) return next arguments;                               \
             [[maybe_unused]] OwnWindow& window = *found; return expression)

// NOLINTEND(bugprone-macro-parentheses)

}  // namespace ferry::rank::mpi::one_sided
