// A running job in the foreground of a terminal or a script: its output, its signals and its end.
#pragma once

#include "agent/moves/witness_post.h"
#include "cli/console/console.h"
#include "cli/console/notices.h"
#include "cli/history/event_log.h"
#include "cli/home/homecoming.h"
#include "cli/launch/drained_nodes.h"
#include "cli/pending_stop.h"
#include "cli/server_caches.h"
#include "cli/step_poll.h"

namespace ferry::cli {

class Foreground {
 public:
  Foreground(net::Loop& loop, const protocol::JobSpec& spec, const net::Credentials& credentials,
             EventLog log, Incarnation predecessor = 0);

  // Runs the loop until the job has ended and its local files are back, prints the reason, and
  // returns the exit status.
  int follow();

  // Catches the signals that a job in the foreground responds to. Pass them to take_signal().
  static net::Signals catch_signals(net::Loop& loop, const protocol::JobSpec& spec,
                                    std::function<void(int)> handle);
  void take_signal(int number);

  // Ends follow(), and not the job.
  void leave(protocol::JobExit job_exit);

  Console::DetachOutcome detach_outcome() const { return detach_outcome_; }
  // Whether this launcher was replaced, or could not write.
  bool has_stepped_down() const { return has_stepped_down_; }
  Console& console() { return console_; }

 private:
  void hurry();
  void interrupt(int number);
  void pass_on(int number);
  void suspend_after_ranks(Instant limit);

  net::Loop& loop_;
  Notices notices_{loop_};
  JobId job_;
  EventLog log_;
  net::Mesh mesh_;
  Console console_;
  Homecoming homecoming_;
  DrainedNodes drained_;
  ServerCaches server_caches_{loop_};
  agent::WitnessPost witness_;
  std::optional<StepPoll> step_poll_;
  net::Timer suspension_;
  std::optional<PendingStop> pending_stop_;
  bool passes_interrupt_on_;
  Instant began_ = Clock::now();
  std::optional<Instant> passed_on_;
  net::Timer passing_on_{loop_};
  std::optional<Instant> interrupted_;
  std::optional<protocol::JobExit> job_exit_;
  bool has_stepped_down_ = false;
  Console::DetachOutcome detach_outcome_ = Console::DetachOutcome::job_over;
};

protocol::JobExit job_exit_of_signal(int number);

}  // namespace ferry::cli
