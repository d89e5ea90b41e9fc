#include "rank/pmi/start_up.h"

#include <stdio_ext.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>

#include "protocol/report.h"
#include "rank/endpoint.h"
#include "rank/pmi/placement.h"
#include "rank/pmi/store.h"
#include "rank/symbols.h"

namespace ferry::rank::pmi {
namespace {

std::atomic<bool> launcher_found = false;
std::atomic<bool> channels_found = false;
std::atomic<bool> expects_hydra = false;
std::atomic<bool> world_is_finalized = false;
std::atomic<bool> left = false;
std::array<char, 128> library{};
void (*library_progress)() = nullptr;

void stop_if_ferry_was_missed() {
  if (!channels_found && !job_is_native()) stop_if_wrappers_were_missed();
  if (!launcher_found) {
    refuse_library(
        "did not find ferry as its launcher, so each rank would run as a job of its own");
  }
  if (!channels_found && !job_is_native()) {
    refuse_library(
        "did not load ferry's provider, so its ranks could not move; it must be built "
        "with libfabric, and no script may change its transport settings");
  }
}

// Programs expect that of their MPI or of its launcher. A buffer of one byte shows that the
// program has asked for none. A stream that has been used is flushed, and heeds the new mode, only
// if it is given another buffer. A stream in memory, which has no descriptor, must keep its own.
void buffer_output_by_line() {
  static std::array<char, 4 * kibibyte> buffer;
  const std::size_t bytes = __fbufsize(stdout);
  const bool needs_buffer = bytes > 0 && fileno(stdout) == STDOUT_FILENO;
  if (bytes != 1)
    std::setvbuf(stdout, needs_buffer ? buffer.data() : nullptr, _IOLBF, buffer.size());
}

std::string describe_abort(int exit_status) {
  return fmt::format("called MPI_Abort with code {}", exit_status);
}

}  // namespace

void note_launcher_found() {
  launcher_found = true;
}

void note_hydra_expected() {
  expects_hydra = true;
}

void note_channels_found() {
  channels_found = true;
}

void name_library(std::string_view name) {
  library = {};
  name.copy(library.data(), library.size() - 1);
}

void stop_if_wrappers_were_missed() {
  if (library.front() != '\0') return;
  refuse(
      "the program has started MPI past ferry's library: by dlsym on its MPI's handle, as ctypes "
      "does, under RTLD_DEEPBIND, or with an MPI that is linked in statically (see "
      "docs/reference/mpi.md)");
}

void begin_start_up() {
  buffer_output_by_line();
  // Some libraries give up by calling exit().
  std::atexit(stop_if_ferry_was_missed);
}

void end_start_up() {
  stop_if_ferry_was_missed();
  library_progress = find_next<void()>("opal_progress");
}

void leave_job() {
  stop_if_ferry_was_missed();
  await_other_ranks();
  // Intel's launcher lets the other ranks finish even if a signal kills this one now.
  const bool is_intel = std::string_view(library.data()).starts_with("Intel");
  if (!left.exchange(true)) Endpoint::instance().finalize(expects_hydra, is_intel);
}

void note_world_finalized() {
  world_is_finalized = true;
}

void await_other_ranks() {
  static std::atomic<bool> has_waited = false;
  if (world_is_finalized && !left && !has_waited.exchange(true)) Store::instance().barrier();
}

void abort_job(int exit_status) {
  stop_if_ferry_was_missed();
  Endpoint::instance().abort_job(exit_status, describe_abort(exit_status));
}

void report_abort(int exit_status) {
  stop_if_ferry_was_missed();
  if (!Endpoint::instance().report_abort(exit_status, describe_abort(exit_status)))
    _exit(exit_status);
}

void keep_library_going() {
  if (library_progress != nullptr) library_progress();
}

void refuse(std::string_view reason) {
  Endpoint::instance().abort_job(protocol::exit_stopped_by_ferry, reason);
}

void refuse_library(std::string_view what_it_does) {
  refuse(fmt::format("the program's MPI ({}) {} (see docs/reference/mpi.md)",
                     library.front() != '\0' ? library.data() : "of unknown make", what_it_does));
}

void refuse_dynamic_processes() {
  refuse(
      "the program uses MPI's dynamic processes (MPI_Comm_spawn, MPI_Comm_connect or their kin), "
      "but the ranks of a ferry job are fixed when it starts");
}

}  // namespace ferry::rank::pmi
