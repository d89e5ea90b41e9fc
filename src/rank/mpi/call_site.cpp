#include "rank/mpi/call_site.h"

#include <dlfcn.h>
#include <link.h>
#include <unwind.h>

#include <algorithm>
#include <array>
#include <cstdint>

#include "rank/symbols.h"

namespace ferry::rank::mpi {
namespace {

// Every language binding ends up in these. On a rank's own window, the flushes and unlocks poll
// with nothing to wait for.
constexpr std::array names{"PMPI_Test",
                           "PMPI_Testall",
                           "PMPI_Testany",
                           "PMPI_Testsome",
                           "PMPI_Iprobe",
                           "PMPI_Improbe",
                           "PMPI_Win_test",
                           "PMPI_Win_sync",
                           "PMPI_Request_get_status",
                           "PMPI_Win_flush",
                           "PMPI_Win_flush_all",
                           "PMPI_Win_flush_local",
                           "PMPI_Win_flush_local_all",
                           "PMPI_Win_unlock",
                           "PMPI_Win_unlock_all"};
constexpr int frames_max = 20;

struct Function {
  std::uintptr_t start = 0;
  std::size_t bytes = 0;
};

struct Search {
  std::array<Function, names.size()> functions;
  int frames = 0;
  bool found = false;
};

Search prepare_search() {
  Search search;
  std::ranges::transform(names, search.functions.begin(), [](const char* name) {
    void* const start = find_next_symbol(name);
    Dl_info ignored;
    void* symbol = nullptr;
    if (dladdr1(start, &ignored, &symbol, RTLD_DL_SYMENT) == 0 || !symbol) return Function{};
    return Function{reinterpret_cast<std::uintptr_t>(start),
                    static_cast<const ElfW(Sym)*>(symbol)->st_size};
  });
  return search;
}

_Unwind_Reason_Code visit_frame(_Unwind_Context* context, void* argument) {
  Search& search = *static_cast<Search*>(argument);
  search.found = std::ranges::any_of(
      search.functions,
      [at = _Unwind_GetIP(context)](Function each) { return at - each.start < each.bytes; });
  return search.found || ++search.frames == frames_max ? _URC_END_OF_STACK : _URC_NO_REASON;
}

}  // namespace

bool inside_call_that_must_not_block() {
  static const Search prepared = prepare_search();
  Search search = prepared;
  _Unwind_Backtrace(visit_frame, &search);
  return search.found;
}

}  // namespace ferry::rank::mpi
