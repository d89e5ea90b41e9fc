#include "rank/mpi/start_up.h"

#include <atomic>
#include <cstdio>
#include <cstdlib>

#include "rank/endpoint.h"
#include "rank/pmi/placement.h"

namespace ferry::rank::mpi {
namespace {

constexpr int stopped_by_ferry = 125;

std::atomic<bool> launcher_found = false;
std::atomic<bool> channels_found = false;
std::atomic<const std::string*> starting_library = nullptr;

void stop_if_ferry_was_missed() {
  const std::string* library = starting_library;
  if (library == nullptr) return;
  if (!launcher_found) {
    refuse(
        fmt::format("the program's MPI ({}) did not find ferry as its launcher, so each rank "
                    "would run as a job of its own; docs/mpi.md lists the MPIs that work",
                    *library));
  }
  if (!channels_found && !pmi::job_is_native()) {
    refuse(
        fmt::format("the program's MPI ({}) did not load ferry's provider, so its ranks could "
                    "not move; use an MPI built with libfabric (docs/mpi.md), and no script "
                    "that changes its FI_ or transport settings",
                    *library));
  }
}

}  // namespace

void note_launcher_found() {
  launcher_found = true;
}

void note_channels_found() {
  channels_found = true;
}

void begin_start_up(std::string_view library_version) {
  starting_library = new std::string(library_version);
  // Programs are used to mpirun, which gives them a terminal.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  // Some libraries give up by calling exit().
  std::atexit(stop_if_ferry_was_missed);
}

void end_start_up() {
  stop_if_ferry_was_missed();
  delete starting_library.exchange(nullptr);
}

void leave_job() {
  stop_if_ferry_was_missed();
  Endpoint::instance().finalize();
}

void abort_job(int exit_status) {
  stop_if_ferry_was_missed();
  Endpoint::instance().abort_job(exit_status,
                                 fmt::format("called MPI_Abort with code {}", exit_status));
}

void refuse(std::string_view reason) {
  Endpoint::instance().abort_job(stopped_by_ferry, reason);
}

}  // namespace ferry::rank::mpi
