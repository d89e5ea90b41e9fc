// What Ranks keeps for one rank. Only for its own source files.
#pragma once

#include <set>

#include "agent/hosting/exec_watch.h"
#include "agent/hosting/rank_socket.h"
#include "agent/hosting/ranks.h"
#include "agent/hosting/signal_queue.h"
#include "net/file_worker.h"

namespace ferry::agent {

// A rank that has not started or has ended has only its report.
struct Ranks::Hosted {
  explicit Hosted(const protocol::RankReport& first_report) : report(first_report) {}

  protocol::RankReport report;
  std::shared_ptr<void> cpus;
  std::shared_ptr<image::Process> process;
  std::optional<RankSocket> socket;
  Fd inherited_pipe;
  std::optional<SignalQueue> signals;
  bool awaits_resume = false;  // it has been told to flush
  std::uint32_t unanswered_resumes = 0;

  std::optional<net::Watch> exit_watch;  // of the first process
  Fd mpi_exit_notice;
  std::optional<net::Watch> mpi_exit_watch;
  std::optional<ExecWatch> mpi_exec_watch;
  bool has_mpi_process_ended = false;     // whatever the stage
  std::optional<net::Timer> next_look;    // at the processes that outlive the first
  Instant waits_until = never;            // for those, once the rank's output has no writer
  Instant failed_at = never;              // if the first process has failed by itself
  std::optional<net::FileWorker> search;  // for what a moved rank has written outside its store
  bool is_searching = false;
  std::set<std::string> written_outside;
  std::string search_warning;
  std::optional<net::Worker> saver;  // of the files that it has left in its scratch directory
  Result<std::size_t> saved_files = 0;
  bool terminated = false;
  bool killed = false;

  bool has_live_mpi() const { return has_mpi_process(report.stage) && !has_mpi_process_ended; }
  // The filters of a rank that has failed have its last words, so the job's end gives them time.
  bool is_spared() const { return failed_at != never && !has_live_mpi(); }
};

// The keeper of a rank that has exited, until it has ended too.
struct Ranks::Cleanup {
  Cleanup(net::Loop& loop, Fd pidfd)
      : keeper(std::move(pidfd)), watch(loop, keeper.get()), deadline(loop) {}

  Fd keeper;
  net::Watch watch;
  net::Timer deadline;
  bool is_overdue = false;
};

}  // namespace ferry::agent
