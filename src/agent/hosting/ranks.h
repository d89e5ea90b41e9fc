// Starts, signals and reaps the ranks that this node hosts. It is the authority on where a rank
// runs.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "agent/context.h"
#include "agent/hosting/cpus.h"
#include "agent/hosting/preload_check.h"
#include "agent/hosting/step_signals.h"
#include "agent/output/output.h"
#include "image/process.h"
#include "net/worker.h"
#include "protocol/rank_messages.h"
#include "protocol/report.h"

namespace ferry::agent {

// The agent's ends of the descriptors in a rank's image::HostResources.
struct HostEnds {
  Fd socket;
  Fd socket_of_rank;  // a copy of the other end
  StandardPipes pipes;
  Fd inherited_pipe;           // see protocol::RankLasts
  std::shared_ptr<void> cpus;  // the rank's CPUs are claimed while this lives
};

class Ranks {
 public:
  struct Handlers {
    std::function<void(Rank, const protocol::FromRank&)> on_message;
    std::function<void(Rank)> on_change;  // a rank's stage changed, or it exited, came or left
    // A rank failed to start, crashed or aborted.
    std::function<void(protocol::JobExit)> on_job_exit;
  };

  Ranks(Context& context, Output& output, Handlers handlers);
  ~Ranks();  // kills the ranks

  // Starts the ranks that the job's spec puts on this node.
  void start_first_ranks();

  std::vector<protocol::RankReport> reports() const;
  std::size_t running_count() const;
  std::optional<protocol::RankReport> find(Rank rank) const;

  // Messages arrive in order. They are queued while the rank's socket is full.
  void tell(Rank rank, const protocol::ToRank& message, std::vector<Fd> descriptors = {});
  std::size_t backlog(Rank rank) const;
  bool awaits_resume(Rank rank) const;  // it has been told to flush
  // Until its MPI program has answered every Resume, a Flushed belongs to an earlier attempt.
  bool is_resuming(Rank rank) const;
  void note_resumed(Rank rank);
  bool is_stopped(Rank rank) const;  // by a signal or a debugger
  void hear_all(Rank rank);          // handles at once whatever the rank has sent

  void set_obstacle(Rank rank, std::string obstacle);  // for its report

  void signal(Rank rank, int number);
  void signal_all(int number);
  StepSignals& step_signals() { return step_signals_; }

  // When the job ends: gives the ranks a moment to end by themselves, then sends SIGTERM, and
  // SIGKILL after `grace`.
  void end_all(Duration grace = timeouts::rank_sigkill);
  // Somebody else has sent the ranks SIGTERM. Until then end_all() leaves them to act on it.
  void grant_grace(Instant until) { grace_ends_at_ = until; }
  bool is_in_grace() const { return Clock::now() < grace_ends_at_; }
  bool any_alive() const;  // or still has its keeper, which ends its last processes

  // Shared, so that a move's worker thread can finish with a rank that has just ended.
  // Null if the rank is not here, has not started or has exited.
  std::shared_ptr<image::Process> process(Rank rank);

  // Of the ranks that have exited here, also after forget(). See image::hold_notes(). They are
  // complete once no keeper is cleaning up, and none hangs.
  const std::map<Rank, std::shared_ptr<const Fd>>& notes_of_exited() const {
    return notes_of_exited_;
  }
  bool is_cleaning_up() const;
  std::optional<Rank> rank_with_hung_cleanup() const;

  // How many ranks have left this node, or have exited here.
  std::uint64_t departures() const { return departures_; }

  // For a rank that moves: see SignalQueue.
  void hold_signals(Rank rank);
  std::vector<int> unsent_signals(Rank rank) const;
  void release_signals(Rank rank, std::span<const int> missed = {});
  void forget(Rank rank);  // the rank's move kills the copy here, which must not end the job

  // Arriving.
  Result<std::pair<image::HostResources, HostEnds>> make_host_resources(
      Rank rank, ClaimFor purpose = ClaimFor::move);
  void adopt(protocol::RankReport report, std::unique_ptr<image::Process> process,
             HostEnds host_ends);
  void inherit(const protocol::RankReport& exited);

 private:
  struct Hosted;
  struct Cleanup;

  Hosted* alive(Rank rank) const;
  std::string describe(Rank rank) const;
  void start_some();
  Result<> start(Rank rank);
  void hear(Rank rank, const protocol::FromRank& message);
  void end_last_program(Rank rank);
  void watch_mpi_process(Rank rank);
  void watch_for_exec(Rank rank);
  void note_end_of_mpi(Rank rank);
  void on_first_exit(Rank rank);
  bool lasts(Rank rank, const Hosted& hosted) const;
  bool must_wait(Rank rank, Hosted& hosted) const;
  bool begin_search(Rank rank, Hosted& hosted);
  std::string directory_for_left_files(Rank rank) const;
  bool begin_saving(Rank rank, Hosted& hosted);
  bool would_launcher_kill_leftovers(Rank rank) const;
  bool let_leftovers_run_on(Rank rank, Hosted& hosted);
  void end_if_over(Rank rank);
  void await_cleanup(Rank rank, int keeper_pid, bool runs_on);
  void terminate_all(Duration grace);
  void kill_all();
  static void kill(Hosted& hosted);
  PreloadCheck::Pids unheard() const;
  void end_job(protocol::JobExit job_exit);

  Context& context_;
  Output& output_;
  Handlers handlers_;
  net::Worker exec_worker_{context_.loop, net::ThreadStart::with_first_work};
  std::map<Rank, std::unique_ptr<Hosted>> hosted_;
  std::map<Rank, std::shared_ptr<const Fd>> notes_of_exited_;
  std::map<Rank, std::unique_ptr<Cleanup>> cleanups_;
  std::set<std::string> named_files_;  // that moved ranks have written outside their stores
  std::uint64_t departures_ = 0;
  std::deque<Rank> unstarted_;
  protocol::Seating seating_;
  CpuTopology topology_;
  net::Timer next_start_;
  Instant grace_ends_at_;
  net::Timer next_signal_;
  StepSignals step_signals_{context_.spec, *this};
  PreloadCheck preload_check_;
  bool ending_ = false;
  std::optional<Duration>
      grace_after_sigterm_;  // once that is sent; a rank that arrives gets both too
};

}  // namespace ferry::agent
