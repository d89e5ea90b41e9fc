// Wraps MPI_Init and the related calls. Until a process calls one of them libferry.so does nothing,
// so the scripts and children that inherit the preload are not disturbed. Fortran calls the PMPI
// names.
#include <fmt/core.h>
#include <unwind.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "rank/device_memory.h"
#include "rank/endpoint.h"
#include "rank/export.h"
#include "rank/mpi/absent_calls.h"
#include "rank/mpi/buffered_sends.h"
#include "rank/mpi/collective_calls/lifetime.h"
#include "rank/mpi/hidden_placement.h"
#include "rank/mpi/libraries.h"
#include "rank/mpi/lone_tool.h"
#include "rank/mpi/mpich_waits.h"
#include "rank/mpi/own_tmpdir.h"
#include "rank/mpi/plain_hardware.h"
#include "rank/mpi/segments.h"
#include "rank/mpi/sessions.h"
#include "rank/mpi/small_pipes.h"
#include "rank/pmi/placement.h"
#include "rank/pmi/pmix.h"
#include "rank/pmi/start_up.h"
#include "rank/pmi/wire.h"
#include "rank/symbols.h"

namespace ferry::rank::mpi {
namespace {

// Unlike most of MPI, this may be asked before MPI_Init.
std::string library_version() {
  constexpr std::size_t version_bytes_max = 8192;  // MPICH's, the largest
  std::string text(version_bytes_max, '\0');
  int length = 0;
  if (auto* get = find_next<int(char*, int*)>("MPI_Get_library_version")) get(text.data(), &length);
  return text.c_str();
}

// "MPICH Version:\t4.0.2\n..." is called "MPICH Version: 4.0.2".
std::string name_in(const std::string& version) {
  std::string name = version.substr(0, version.find_first_of(",\n"));
  std::replace(name.begin(), name.end(), '\t', ' ');
  const auto both_spaces = [](char left, char right) { return left == ' ' && right == ' '; };
  name.erase(std::unique(name.begin(), name.end(), both_spaces), name.end());
  return !name.empty() ? name : "of unknown make";
}

bool is_open_mpi_5_or_6(std::string_view version) {
  return version.starts_with("Open MPI v5.") || version.starts_with("Open MPI v6.");
}

// Only the first call has an effect.
void prepare_library(const std::string& version) {
  static bool prepared = false;
  if (std::exchange(prepared, true)) return;
  pmi::name_library(name_in(version));
  hide_absent_calls();
  if (version.starts_with("Open MPI v4.")) return prepare_open_mpi_4();
  if (is_open_mpi_5_or_6(version)) return prepare_open_mpi_5(version);
  if (version.starts_with("Open MPI")) pmi::refuse_library("is not of the series 4, 5 or 6");
  prepare_mpich(version);  // most others derive from MPICH; pmi::end_start_up() catches the rest
}

// Open MPI 4 finds ferry's PMI library by itself.
void serve_pmi(std::string_view version) {
  if (is_open_mpi_5_or_6(version)) return pmi::take_over_pmix();
  if (!version.starts_with("Open MPI")) pmi::serve_on_descriptor();
}

// A serial tool may have a stub in place of MPI, as sequential MUMPS does. Every true MPI has the
// profiling interface.
bool is_the_rank() {
  return find_next_symbol("PMPI_Init") != nullptr && !runs_alone(library_version());
}

template <class... Arguments>
auto* find_original(const char* name) {
  auto* original = find_next<int(Arguments...)>(name);
  if (original == nullptr) {
    pmi::refuse(
        fmt::format("the program calls {} but has loaded no MPI library that has it", name));
  }
  return original;
}

// The start-up under mpirun leaves free blocks in the heap, and ferry's leaves few. A program's
// temporaries then lie at the heap's end, where malloc gives their pages back at every free. Once
// it has freed a mapped block, malloc keeps up to twice that block's size.
void let_malloc_keep_some_memory() {
  void* volatile const block = std::malloc(mebibyte);
  std::free(block);
}

// An error handler may throw through the wrappers. The system's unwinder then calls this library's
// private one for their clean-ups, which aborts unless it has once filled its table of registers.
void prepare_unwinder() {
  _Unwind_Backtrace([](_Unwind_Context*, void*) { return _URC_END_OF_STACK; }, nullptr);
}

// A profiling tool's MPI_Init calls PMPI_Init, so these calls can nest.
bool wrapped = false;
// Sessions may continue after MPI_Finalize.
std::atomic<bool> has_sessions = false;
// Threads may open sessions at once, and none may reach the library before all is prepared.
std::recursive_mutex start_mutex;

template <class... Arguments>
int start_library(const char* name, Arguments... arguments) {
  auto* original = find_original<Arguments...>(name);
  if (std::exchange(wrapped, true)) return original(arguments...);
  const std::string version = library_version();
  pmi::begin_start_up();
  prepare_library(version);
  serve_pmi(version);
  const HiddenPlacement placement;
  const OwnTmpdir tmpdir;
  const SmallPipes pipes;
  std::optional<PlainHardware> hardware;
  if (!pmi::job_is_native()) hardware.emplace();
  std::optional<SegmentDirectory> segments;
  if (pmi::job_is_native() && version.starts_with("Open MPI")) segments.emplace();
  // Under its own launcher, Intel MPI buffers messages of 256 KiB without limit. Other ranks may
  // send them before this one's call has returned.
  if (!version.starts_with("Open MPI") && !version.starts_with("MPICH"))
    Endpoint::keep_long_messages_eager();
  const int status = original(arguments...);
  pmi::end_start_up();
  if (!pmi::job_is_native()) watch_for_device_pointers();
  let_malloc_keep_some_memory();
  prepare_unwinder();
  return status;
}

template <class... Arguments>
int initialize(const char* name, Arguments... arguments) {
  const std::scoped_lock lock(start_mutex);
  const int status = start_library(name, arguments...);
  if (status == 0 && !library_version().starts_with("Open MPI")) watch_mpich(has_sessions);
  return status;
}

template <class... Arguments>
int initialize_world(const char* name, Arguments... arguments) {
  if (!is_the_rank()) return find_original<Arguments...>(name)(arguments...);
  const int status = initialize(name, arguments...);
  if (status != 0) return status;
  end_buffered_sends_at_finalize();
  collective_calls::take_over(library_version());
  return 0;
}

int finalize(const char* name) {
  const int status = find_next<int()>(name)();
  collective_calls::give_back();
  if (!wrapped) return status;
  // In the other ranks, any other library has left the job within its MPI_Finalize.
  if (!has_open_session() || library_version().starts_with("MPICH")) pmi::note_world_finalized();
  if (!has_open_session()) pmi::await_other_ranks();
  if (has_sessions) return status;
  pmi::leave_job();
  Endpoint::keep_descriptors(true, pmi::served_descriptor());
  return status;
}

int open_session(const char* name, std::intptr_t info, std::intptr_t handler, void* session) {
  if (!is_the_rank())
    return find_original<std::intptr_t, std::intptr_t, void*>(name)(info, handler, session);
  has_sessions = true;
  Endpoint::keep_descriptors(false);
  const int status = initialize(name, info, handler, session);
  if (status == 0) note_session_opened(session);
  return status;
}

// The tool interface makes the library read its settings and list its components.
int initialize_tools(const char* name, int required, int* provided) {
  auto* original = find_original<int, int*>(name);
  if (is_the_rank()) prepare_library(library_version());
  return original(required, provided);
}

}  // namespace

FERRY_EXPORT int MPI_T_init_thread(int required, int* provided) {
  return initialize_tools("MPI_T_init_thread", required, provided);
}

FERRY_EXPORT int PMPI_T_init_thread(int required, int* provided) {
  return initialize_tools("PMPI_T_init_thread", required, provided);
}

FERRY_EXPORT int MPI_Finalize() {
  return finalize("MPI_Finalize");
}

FERRY_EXPORT int PMPI_Finalize() {
  return finalize("PMPI_Finalize");
}

FERRY_EXPORT int MPI_Init(int* argc, char*** argv) {
  return initialize_world("MPI_Init", argc, argv);
}

FERRY_EXPORT int PMPI_Init(int* argc, char*** argv) {
  return initialize_world("PMPI_Init", argc, argv);
}

FERRY_EXPORT int MPI_Init_thread(int* argc, char*** argv, int required, int* provided) {
  return initialize_world("MPI_Init_thread", argc, argv, required, provided);
}

FERRY_EXPORT int PMPI_Init_thread(int* argc, char*** argv, int required, int* provided) {
  return initialize_world("PMPI_Init_thread", argc, argv, required, provided);
}

// A handle is an int in some libraries and a pointer in others; a register holds either.
FERRY_EXPORT int MPI_Session_init(std::intptr_t info, std::intptr_t handler, void* session) {
  return open_session("MPI_Session_init", info, handler, session);
}

FERRY_EXPORT int PMPI_Session_init(std::intptr_t info, std::intptr_t handler, void* session) {
  return open_session("PMPI_Session_init", info, handler, session);
}

}  // namespace ferry::rank::mpi
