#include "cli/foreground.h"

#include <csignal>

#include "agent/contact.h"
#include "base/log.h"
#include "base/random.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/job.h"
#include "cli/launch/left_files.h"
#include "cli/launch/released_hosts.h"
#include "net/worker.h"

namespace ferry::cli {

protocol::JobExit job_exit_of_signal(int number) {
  return {128 + number, fmt::format("the job was stopped by SIG{}", sigabbrev_np(number))};
}

Foreground::Foreground(net::Loop& loop, const protocol::JobSpec& spec,
                       const net::Credentials& credentials, EventLog log, Incarnation predecessor)
    : loop_(loop),
      job_(spec.id),
      log_(std::move(log)),
      mesh_(loop, credentials, launcher_node, spec.addresses()),
      console_(loop, mesh_, spec, predecessor,
               [this](const protocol::JobExit& job_exit, Console::DetachOutcome detach_outcome) {
                 job_exit_ = job_exit;
                 detach_outcome_ = detach_outcome;
                 has_stepped_down_ = detach_outcome == Console::DetachOutcome::job_goes_on;
                 if (detach_outcome == Console::DetachOutcome::job_over &&
                     !console_.may_have_missed_stop())
                   agent::remove_contact(job_);
                 loop_.stop();
               }),
      homecoming_(loop, console_.spec(), credentials, console_, predecessor != 0),
      witness_(loop, mesh_, random_number()),
      suspension_(loop),
      passes_interrupt_on_(spec.rules.passes_interrupt_on && predecessor == 0) {
  log_.begin(loop, console_.spec());
  if (spec.agents.launcher == protocol::Launcher::slurm)
    step_poll_.emplace(loop, console_.spec(), credentials, console_);
  console_.on_new_machine([this, credentials] {
    const agent::Contact contact{console_.spec().name, credentials, console_.spec().nodes};
    net::Worker(loop_).run([contact] { agent::update_contact(contact); });
  });
  console_.on_event([this](const protocol::history::Event& event) {
    log_.add(event);
    drained_.add(event);
    server_caches_.add(event);
  });
  mesh_.subscribe<protocol::move::Message>(
      net::Topic::move,
      [this](NodeId from, const auto& message) { witness_.receive(from, message); });
}

int Foreground::follow() {
  while (!job_exit_) loop_.run();
  if (!job_exit_->reason.empty()) say("{}", job_exit_->reason);
  if (detach_outcome_ == Console::DetachOutcome::job_over) {
    std::map<NodeId, std::string> left_files;
    for (const NodeId node : drained_.nodes()) left_files[node] = console_.hidden_files_of(node);
    note_left_files(console_.spec(), left_files);
    drained_.record_files_away(console_.spec(), console_.reported_stores());
    job_exit_->exit_status = homecoming_.finish(job_exit_->exit_status);
    note_released_hosts(console_.spec(), homecoming_.stores().all());
    drained_.record_empty_nodes(console_.spec(), homecoming_.stores().all());
    server_caches_.refresh(console_.spec());
    log_.end(*job_exit_);
  }
  if (detach_outcome_ == Console::DetachOutcome::lost_touch) {
    say("if it is this host that is cut off, the job goes on and `ferry attach` takes it up");
  }
  log_.flush(loop_);
  notices_.flush();
  return job_exit_->exit_status;
}

// SIGHUP is not caught, so that the loss of the terminal ends only the launcher.
net::Signals Foreground::catch_signals(net::Loop& loop, const protocol::JobSpec& spec,
                                       std::function<void(int)> handle) {
  std::vector numbers{SIGINT, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM, SIGTSTP, SIGCONT};
  if (spec.rules.passes_quit_on) numbers.push_back(SIGQUIT);
  struct sigaction inherited{};
  sigaction(SIGXCPU, nullptr, &inherited);
  if (inherited.sa_handler != SIG_IGN) numbers.push_back(SIGXCPU);
  return {loop, numbers, std::move(handle)};
}

void Foreground::take_signal(int number) {
  if (number == SIGINT || number == SIGTERM) return interrupt(number);
  if (number == SIGTSTP) pending_stop_.emplace();
  if (number == SIGCONT) pending_stop_.reset();
  // The kernel ignores SIGTSTP for a process in an orphaned process group, such as a rank.
  console_.signal(number == SIGTSTP ? SIGSTOP : number);
  if (number == SIGTSTP) suspend_after_ranks(Clock::now() + timeouts::suspend_confirmation);
  if (number == SIGCONT) suspension_.cancel();
}

// A stopped launcher could not repeat the signal.
void Foreground::suspend_after_ranks(Instant limit) {
  suspension_.after(timeouts::suspend_delay, [this, limit] {
    if (!console_.owes_signals()) return PendingStop::stop_unless_continued();
    if (Clock::now() < limit) return suspend_after_ranks(limit);
    say("the job has not confirmed SIGTSTP, so its ranks may run on");
    suspension_.after(timeouts::suspend_delay, PendingStop::stop_unless_continued);
  });
}

void Foreground::leave(protocol::JobExit job_exit) {
  if (job_exit_) return;
  job_exit_ = std::move(job_exit);
  detach_outcome_ = Console::DetachOutcome::job_goes_on;
  hurry();
  loop_.stop();
}

void Foreground::hurry() {
  log_.hurry();
  notices_.hurry();
}

// Slurm may have signalled the ranks too, and their agents must have heard of that first. A job
// that does not confirm the signal is stopped, so that a launcher that is cut off still exits.
void Foreground::pass_on(int number) {
  passed_on_ = Clock::now();
  say("the ranks get SIG{}; a second one stops the job", sigabbrev_np(number));
  passing_on_.after(timeouts::rank_sigterm, [this, number] {
    console_.signal(number);
    passing_on_.after(timeouts::suspend_confirmation, [this, number] {
      if (console_.owes_signals()) console_.stop_job(job_exit_of_signal(number));
    });
  });
}

void Foreground::interrupt(int number) {
  if (job_exit_) hurry();
  // The program can be at work before the launcher has first heard from the job.
  const bool may_reach_ranks =
      console_.sees_every_rank() || Clock::now() < began_ + timeouts::suspend_confirmation;
  if (std::exchange(passes_interrupt_on_, false) && !job_exit_ && may_reach_ranks)
    return pass_on(number);
  if (passed_on_ && Clock::now() <= *passed_on_ + timeouts::repeated_interrupt) return;
  homecoming_.stop_waiting_for_silent();
  if (!interrupted_) {
    interrupted_ = Clock::now();
    console_.stop_job(job_exit_of_signal(number));
  } else if (Clock::now() > *interrupted_ + timeouts::repeated_interrupt) {
    if (!job_exit_) job_exit_ = {128 + number, "stopped waiting for the job to end"};
    homecoming_.interrupt();
    server_caches_.interrupt();
    hurry();
    loop_.stop();
  }
}

}  // namespace ferry::cli
