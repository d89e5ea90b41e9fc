// The end of a rank. Its first process gives the exit status, and the launcher's rules say how long
// the rank waits for its other processes: a filter, or a command in the background.
#include <poll.h>
#include <sys/wait.h>

#include <ranges>

#include "agent/contact.h"
#include "agent/hosting/endings.h"
#include "agent/hosting/hosted.h"
#include "agent/hosting/left_files.h"
#include "agent/hosting/leftovers.h"
#include "agent/hosting/rank_variables.h"
#include "agent/local_scope.h"
#include "base/log.h"
#include "base/pipe.h"
#include "base/timeouts/file_systems.h"
#include "base/timeouts/job.h"
#include "image/borrow.h"
#include "image/files/exited_files.h"
#include "image/files/written_file_systems.h"
#include "image/gpu/use.h"
#include "image/keeper/pid_range.h"
#include "image/local/closed_view.h"
#include "image/local/neighbours.h"
#include "image/local/outside_roots.h"
#include "image/parts/raw_listings.h"

namespace ferry::agent {

using protocol::RankStage;

namespace {

std::string notice_of_written(const std::string& rank, const std::set<std::string>& paths) {
  constexpr std::size_t named_max = 20;
  std::string text = fmt::format(
      "ferry: {} has succeeded, but the job has written files on that node after a move, in no "
      "directory that goes home. Copy them from there, and next time name their directory with "
      "--local-dir, or give --accept local-files if they are of no use\n",
      rank);
  for (const std::string& path : paths | std::views::take(named_max))
    text += fmt::format("ferry:   {}\n", path);
  if (paths.size() > named_max)
    text += fmt::format("ferry:   and {} more\n", paths.size() - named_max);
  return text;
}

// Back on its first node, a rank sees the directory that it knew.
std::string notice_of_service(const std::string& rank, const image::Process& process,
                              bool is_first_node) {
  const auto& left = process.left_host();
  if (!left) return "";
  const auto path = image::local::find_opened_in(left->services, process.keeper_pid(),
                                                 is_first_node ? left->arrived : Duration::max());
  if (!path) return "";
  return fmt::format(
      "ferry: {} has opened {} after a move, and may have got another node's version, since that "
      "directory was taken for a service's and has not travelled. Name it in a variable or an "
      "argument, or give --same-everywhere for it if any node's will do\n",
      rank, *path);
}

}  // namespace

void Ranks::watch_mpi_process(Rank rank) {
  Hosted& hosted = *alive(rank);
  hosted.mpi_exit_watch.reset();
  hosted.mpi_exec_watch.reset();
  hosted.has_mpi_process_ended = false;
  Result<Fd> notice = hosted.process->main_exit_notice();
  if (!notice) return log_warning("rank {}: {}", rank, notice.error().message);
  hosted.mpi_exit_notice = std::move(*notice);
  hosted.has_mpi_process_ended = !hosted.mpi_exit_notice;
  if (hosted.has_mpi_process_ended) return note_end_of_mpi(rank);
  hosted.mpi_exit_watch.emplace(context_.loop, hosted.mpi_exit_notice.get());
  hosted.mpi_exit_watch->when_readable([this, rank] {
    alive(rank)->has_mpi_process_ended = true;
    note_end_of_mpi(rank);
  });
  hosted.mpi_exec_watch.emplace(context_.loop, exec_worker_, hosted.process->pid());
  watch_for_exec(rank);
}

// An exec ends the MPI program too.
void Ranks::watch_for_exec(Rank rank) {
  Hosted* hosted = alive(rank);
  if (hosted == nullptr || hosted->report.stage != RankStage::finalized || !hosted->mpi_exec_watch)
    return;
  hosted->mpi_exec_watch->when_executed([this, rank] {
    alive(rank)->has_mpi_process_ended = true;
    note_end_of_mpi(rank);
  });
}

// The loop may not have seen yet that the last program's process is gone.
void Ranks::end_last_program(Rank rank) {
  Hosted* hosted = alive(rank);
  if (hosted == nullptr || hosted->report.stage != RankStage::finalized) return;
  pollfd notice{hosted->mpi_exit_notice.get(), POLLIN};
  hosted->has_mpi_process_ended |=
      poll(&notice, 1, 0) == 1 ||
      (hosted->mpi_exec_watch && hosted->mpi_exec_watch->has_executed());
  note_end_of_mpi(rank);
}

// A peer may still wait for an acknowledgement that was lost, and must learn that none will come.
void Ranks::note_end_of_mpi(Rank rank) {
  Hosted* hosted = alive(rank);
  if (hosted == nullptr || !hosted->has_mpi_process_ended) return;
  hosted->process->forget_main_pid();
  hosted->report.pid = hosted->process->pid();
  if (hosted->report.stage != RankStage::finalized) return;
  hosted->report.stage = RankStage::mpi_ended;
  hosted->report.obstacle.clear();
  hosted->socket->take_back_unread();
  hosted->awaits_resume = false;
  hosted->unanswered_resumes = 0;
  if (!hosted->process->is_ending()) handlers_.on_change(rank);
}

void Ranks::on_first_exit(Rank rank) {
  Hosted* hosted = alive(rank);
  const std::optional<int> wait_status = hosted->process->wait_status();
  if (!wait_status) return hosted->exit_watch->when_readable([this, rank] { on_first_exit(rank); });
  const bool killed = WIFSIGNALED(*wait_status);
  log_info("rank {}: ended with {} {}", rank, killed ? "signal" : "status",
           killed ? WTERMSIG(*wait_status) : WEXITSTATUS(*wait_status));
  hosted->report.pid = hosted->process->pid();
  hear_all(rank);
  hosted = alive(rank);
  if (hosted == nullptr) return;
  if (const std::string loss = image::gpu::use_of(*hosted->process).loss(); !loss.empty())
    end_job({protocol::exit_stopped_by_ferry,
             fmt::format("{} could not get its GPUs back after a move had failed: {}; has another "
                         "process taken their memory?",
                         describe(rank), loss)});
  const bool ends_job =
      *wait_status != 0 && !ends_alone(context_.spec.rules, hosted->report, *wait_status);
  if (ends_job && !hosted->terminated) hosted->failed_at = Clock::now();
  hosted->next_look.emplace(context_.loop);
  const bool may_be_slurms = *wait_status == SIGKILL && !ending_ &&
                             context_.spec.agents.launcher == protocol::Launcher::slurm;
  if (may_be_slurms)
    return hosted->next_look->after(timeouts::step_kill, [this, rank] { end_if_over(rank); });
  end_if_over(rank);
}

bool Ranks::lasts(Rank rank, const Hosted& hosted) const {
  using enum protocol::RankLasts;
  const protocol::RankLasts rule = context_.spec.rules.rank_lasts;
  if (rule == no_longer && !ending_) return false;
  if (output_.has_writer(rank)) return true;
  return !ending_ && (rule == while_any_process_runs || has_writer(hosted.inherited_pipe));
}

// No time limit ends a rank that is being frozen, which may already belong to its destination.
bool Ranks::must_wait(Rank rank, Hosted& hosted) const {
  if (hosted.killed || !hosted.process->has_processes()) return false;
  if (hosted.is_spared()) return Clock::now() < hosted.failed_at + timeouts::last_processes;
  if (lasts(rank, hosted)) return true;
  if (ending_) return false;
  if (hosted.has_live_mpi() || hosted.signals->is_held() || hosted.waits_until == never)
    hosted.waits_until = Clock::now() + timeouts::last_processes;
  return Clock::now() < hosted.waits_until;
}

// What a rank writes on its first node is in its place. A walk takes long, so it is left to the
// last rank of a store.
bool Ranks::begin_search(Rank rank, Hosted& hosted) {
  if (hosted.search) return hosted.is_searching;
  const auto must_search = [&](const Hosted& each) {
    return each.process && each.process->left_host() && !each.search &&
           !context_.is_first_node_of(each.report.rank);
  };
  if (!must_search(hosted)) return false;
  const auto store = hosted.process->store();
  const bool is_last = std::ranges::none_of(hosted_, [&](const auto& each) {
    return each.first != rank && must_search(*each.second) &&
           each.second->process->store() == store;
  });
  hosted.search.emplace(context_.loop);
  hosted.is_searching = true;
  hosted.search->run(
      [left = *hosted.process->left_host(), store, is_last, keeper = hosted.process->keeper_pid(),
       scope = local_scope(context_, rank, {}, {})]() -> Result<std::set<std::string>> {
        using image::local::Unwatched;
        std::set<std::string> files = FERRY_TRY(written_outside(
            left, store.get(), scope, is_last ? Unwatched::walked : Unwatched::skipped));
        if (!scope.system_changes)
          files.merge(FERRY_TRY(written_in_closed_view(keeper, left, scope)));
        return files;
      },
      [this, rank, &hosted](Result<std::set<std::string>> paths) {
        if (!paths)
          hosted.search_warning =
              fmt::format("ferry: warning: {} may have left files on that node: {}\n",
                          describe(rank), paths.error().message);
        hosted.written_outside = std::move(paths).value_or(std::set<std::string>());
        hosted.is_searching = false;
        hosted.next_look->after({}, [this, rank] { end_if_over(rank); });
      });
  return true;
}

std::string Ranks::directory_for_left_files(Rank rank) const {
  return fmt::format("{}/left-by-{}-rank-{}", temporary_directory_of(context_.spec, rank),
                     format_job_id(context_.spec.id), rank);
}

bool Ranks::begin_saving(Rank rank, Hosted& hosted) {
  if (hosted.saver) return false;
  hosted.saver.emplace(context_.loop);
  hosted.saved_files =
      fail("they were not copied within {:g} s", to_seconds(timeouts::output_save));
  hosted.next_look->after(timeouts::output_save, [this, rank] { end_if_over(rank); });
  hosted.saver->run(std::bind_front(save_left_files, hosted.process->keeper_pid(),
                                    hosted.process->scratch_path(), directory_for_left_files(rank)),
                    [this, rank, &hosted](Result<std::size_t> saved) {
                      hosted.saved_files = std::move(saved);
                      hosted.next_look->after({}, [this, rank] { end_if_over(rank); });
                    });
  return true;
}

bool Ranks::would_launcher_kill_leftovers(Rank rank) const {
  using enum protocol::Leftovers;
  const protocol::JobSpec& spec = context_.spec;
  return spec.rules.leftovers == killed || (spec.rules.leftovers == live_on_at_launcher &&
                                            !spec.nodes[spec.first_nodes[rank]].runs_launcher);
}

// What they wrote on another node's disk, or in a store, would never go home.
bool Ranks::let_leftovers_run_on(Rank rank, Hosted& hosted) {
  image::Process& process = *hosted.process;
  const bool is_away = process.store() || (process.left_host() && !context_.is_first_node_of(rank));
  if (ending_ || is_away || would_launcher_kill_leftovers(rank) || !process.has_processes())
    return false;
  log_info("rank {}: leaves {} running", rank, fmt::join(process.process_names(), ", "));
  process.let_run_on();
  if (context_.spec.rules.leftovers == protocol::Leftovers::live_on_at_launcher)
    keep_step_for(context_.spec.id, process.keeper_pid());
  return true;
}

void Ranks::end_if_over(Rank rank) {
  // The rank's last messages decide what its exit means, so they are read after these looks.
  const bool waits = must_wait(rank, *alive(rank));
  const bool has_mpi_process_ended = alive(rank)->has_mpi_process_ended;
  hear_all(rank);
  Hosted* hosted = alive(rank);
  if (hosted == nullptr) return;
  const int wait_status = hosted->process->wait_status().value_or(SIGKILL);
  const auto job_exit = job_exit_for_exit(describe(rank), hosted->report.stage, wait_status);
  if (job_exit && !ends_alone(context_.spec.rules, hosted->report, wait_status) &&
      (!waits || wait_status != 0 || has_mpi_process_ended))
    end_job(*job_exit);
  if (waits) {
    return hosted->next_look->after(timeouts::rank_end_poll_interval,
                                    [this, rank] { end_if_over(rank); });
  }
  if (begin_saving(rank, *hosted)) return;
  if (!job_exit && !ending_ && begin_search(rank, *hosted)) return;
  protocol::RankReport report = hosted->report;
  report.exited = !ending_;
  if (report.exited && job_exit) report.exit_status = job_exit->exit_status;
  std::string warning;
  const bool runs_on = let_leftovers_run_on(rank, *hosted);
  if (!runs_on && (!ending_ || hosted->is_spared())) {
    const bool fails_job = report.exited && !job_exit && !would_launcher_kill_leftovers(rank);
    warning = warning_of_killed(describe(rank), hosted->process->process_names(), fails_job);
    if (fails_job && !warning.empty()) report.exit_status = protocol::exit_stopped_by_ferry;
  }
  if (report.exited && job_exit && WIFSIGNALED(wait_status))
    warning += "ferry: " + job_exit->reason + "\n";
  if (!AcceptedLosses{context_.spec.accepted}.has(Loss::listing_order))
    warning += image::warning_of_raw_listings(describe(rank), hosted->process->keeper_pid());
  warning += hosted->search_warning;
  warning +=
      notice_of_left_files(describe(rank), directory_for_left_files(rank), hosted->saved_files);
  if (!hosted->saved_files && report.exited && !job_exit)
    report.exit_status = protocol::exit_stopped_by_ferry;
  std::erase_if(hosted->written_outside,
                [&](const std::string& path) { return !named_files_.insert(path).second; });
  if (!hosted->written_outside.empty()) {
    warning += notice_of_written(describe(rank), hosted->written_outside);
    if (report.exited) report.exit_status = protocol::exit_stopped_by_ferry;
  }
  if (const std::string notice =
          notice_of_service(describe(rank), *hosted->process, context_.is_first_node_of(rank));
      !notice.empty()) {
    warning += notice;
    if (report.exited) report.exit_status = protocol::exit_stopped_by_ferry;
  }
  ++departures_;
  await_cleanup(rank, hosted->process->keeper_pid(), runs_on);
  if (Fd notes = image::hold_notes(hosted->process->keeper_pid()))
    notes_of_exited_[rank] = std::make_shared<Fd>(std::move(notes));
  hosted_[rank] = std::make_unique<Hosted>(report);
  output_.finish(rank, warning);
  handlers_.on_change(rank);
}

// A keeper that hangs on a disk, or waits for a process that does, must not keep the job from
// ending. Nor must one whose processes run on. Both refuse a drain of this node.
void Ranks::await_cleanup(Rank rank, int keeper_pid, bool runs_on) {
  Result<Fd> keeper = image::open_pidfd(keeper_pid);
  if (!keeper) return;
  Cleanup& cleanup =
      *(cleanups_[rank] = std::make_unique<Cleanup>(context_.loop, std::move(*keeper)));
  cleanup.watch.when_readable([this, rank] {
    const auto over = cleanups_.extract(rank);
    handlers_.on_change(rank);
  });
  cleanup.is_overdue = runs_on;
  cleanup.deadline.after(timeouts::file_system_hang, [this, rank] {
    cleanups_.at(rank)->is_overdue = true;
    handlers_.on_change(rank);
  });
}

bool Ranks::is_cleaning_up() const {
  return std::ranges::any_of(cleanups_, [](const auto& each) { return !each.second->is_overdue; });
}

std::optional<Rank> Ranks::rank_with_hung_cleanup() const {
  for (const auto& [rank, cleanup] : cleanups_) {
    if (cleanup->is_overdue) return rank;
  }
  return std::nullopt;
}

}  // namespace ferry::agent
