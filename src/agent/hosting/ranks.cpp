// rank_end.cpp has the end of a rank.
#include "agent/hosting/ranks.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <ranges>

#include "agent/hosting/endings.h"
#include "agent/hosting/hosted.h"
#include "agent/hosting/rank_variables.h"
#include "agent/hosting/scratch_directories.h"
#include "base/agent_socket.h"
#include "base/hostlist.h"
#include "base/log.h"
#include "base/pipe.h"
#include "base/timeouts/job.h"
#include "image/group_memory/group_memory.h"
#include "image/proc.h"
#include "image/rank_gate.h"

namespace ferry::agent {
namespace {

constexpr int inherited_pipe_number = agent_socket_number - 1;

Result<Fd> make_input(const protocol::JobSpec& spec, Rank rank, StandardPipes& pipes) {
  if (rank != 0 && !spec.rules.all_ranks_get_input) return open_file("/dev/null", O_RDONLY);
  Pipe pipe = FERRY_TRY(make_pipe());
  pipes.input = std::move(pipe.write_end);
  // The pipe is opened again and not duplicated, so that O_NONBLOCK does not affect the rank's end.
  pipes.unread_input = FERRY_TRY(
      open_file(fmt::format("/proc/self/fd/{}", pipe.read_end.get()), O_RDONLY | O_NONBLOCK));
  return std::move(pipe.read_end);
}

// Like mpirun, a node that has no terminal left gives a pipe.
Result<Fd> make_output(Fd& agent_end, bool is_terminal = false) {
  Pipe pipe =
      FERRY_TRY(is_terminal ? make_terminal().or_else([](const Error&) { return make_pipe(); })
                            : make_pipe());
  agent_end = std::move(pipe.read_end);
  return std::move(pipe.write_end);
}

// On the rank's own standard error, which is sure to reach the user and is still empty.
void report_binding(const std::string& rank, const CpuClaim& claim, const Fd& errors) {
  std::string state = "is bound to CPUs " + compress_ranges({claim.cpus.begin(), claim.cpus.end()});
  if (claim.cpus.empty()) state = "is not bound";
  if (!claim.warning.empty()) state += ": " + claim.warning;
  (void)write_all(errors.get(), as_bytes(fmt::format("ferry: {} {}\n", rank, state)));
}

bool has_several_hosts(const protocol::JobSpec& spec) {
  return std::ranges::any_of(std::views::iota(NodeId{0}, NodeId(spec.nodes.size())),
                             [&](NodeId node) { return !spec.share_a_host(node, 0); });
}

// Stand-in nodes draw their pids from one kernel.
image::keeper::Seat keepers_seat(const protocol::JobSpec& spec, Rank rank,
                                 const protocol::Seat& seat) {
  if (!has_several_hosts(spec)) return {seat.index, seat.most_neighbours};
  return {seat.index, seat.most_neighbours, spec.first_nodes[rank], NodeId(spec.nodes.size())};
}

image::Launch launch_for(const protocol::JobSpec& spec, Rank rank, const protocol::Seat& seat) {
  return {.arguments = spec.program_of(rank).arguments,
          .environment = environment_of(spec, rank, seat),
          .working_directory = spec.part_of(rank).working_directory,
          .falls_back_to_tmp = spec.rules.falls_back_to_tmp,
          .umask = spec.part_of(rank).umask,
          .limits = spec.part_of(rank).limits,
          .job = spec.id,
          .index = rank,
          .count = spec.rank_count(),
          .seat = keepers_seat(spec, rank, seat),
          .movable = !spec.native,
          .read_only = AcceptedLosses{spec.accepted}.has(Loss::local_files) ? DeclaredDirectories()
                                                                            : spec.declared};
}

}  // namespace

Ranks::Ranks(Context& context, Output& output, Handlers handlers)
    : context_(context),
      output_(output),
      handlers_(std::move(handlers)),
      seating_(context.spec),
      topology_(read_cpu_topology()),
      next_start_(context.loop),
      next_signal_(context.loop),
      preload_check_(context.loop, {[this] { return unheard(); },
                                    [this](Rank rank, const std::string& program) {
                                      end_job(job_exit_for_stray(describe(rank), program));
                                    }}) {}

Ranks::~Ranks() = default;

void Ranks::start_first_ranks() {
  for (const Rank rank : context_.spec.first_ranks_on(context_.self)) {
    hosted_[rank] = std::make_unique<Hosted>(protocol::RankReport{.rank = rank});
    unstarted_.push_back(rank);
  }
  const auto needs_tmpdir = [&](Rank rank) {
    return inherits_tmpdir(part_on_this_node(context_.spec, rank));
  };
  if (std::ranges::any_of(unstarted_, needs_tmpdir)) {
    exec_worker_.run([] { return make_tmpdir_of_node(); },
                     [this](const Result<>&) { start_some(); });
  } else {
    start_some();
  }
  // Calls to the ranks that have not started yet must wait for them, and not be sent elsewhere.
  for (const Rank rank : unstarted_) handlers_.on_change(rank);
}

// Starts ranks for one time slice. Hundreds of ranks on a few cores take seconds to start, and the
// agent must keep sending heartbeats.
void Ranks::start_some() {
  const Instant turn_ends = Clock::now() + timeouts::rank_start_slice;
  for (; !unstarted_.empty() && !ending_; unstarted_.pop_front()) {
    if (Clock::now() > turn_ends)
      return next_start_.after(timeouts::rank_start_pause, [this] { start_some(); });
    const Rank rank = unstarted_.front();
    const Result<> started = start(rank);
    if (!started) end_job(job_exit_for_failed_start(describe(rank), started.error()));
  }
}

Result<> Ranks::start(Rank rank) {
  auto [host_resources, host_ends] = FERRY_TRY(make_host_resources(rank, ClaimFor::launch));
  auto process = FERRY_TRY(image::Process::start(launch_for(context_.spec, rank, seating_.of(rank)),
                                                 std::move(host_resources)));
  log_info("rank {}: started as pid {}", rank, process->pid());
  adopt({.rank = rank}, std::move(process), std::move(host_ends));
  return {};
}

Result<std::pair<image::HostResources, HostEnds>> Ranks::make_host_resources(Rank rank,
                                                                             ClaimFor purpose) {
  auto [agent_end, rank_end] = FERRY_TRY(make_socket_pair(SOCK_SEQPACKET));
  CpuClaim claim = claim_cpus(context_.spec, topology_, rank, seating_.of(rank), purpose);
  HostEnds host_ends{.socket = std::move(agent_end),
                     .socket_of_rank = Fd(fcntl(rank_end.get(), F_DUPFD_CLOEXEC, 0)),
                     .cpus = std::move(claim.token)};
  if (!host_ends.socket_of_rank) return fail_errno("cannot duplicate a socket");
  image::HostResources host_resources{.cpus = claim.cpus,
                                      .scratch_directory = name_scratch_directory()};
  if (has_several_hosts(context_.spec)) {
    if (geteuid() == 0) host_resources.system_changes = context_.changes_of(rank);
    host_resources.watches_fuse =
        std::ranges::count(context_.spec.accepted, name_of(Loss::fuse)) == 0;
  }
  if (!claim.warning.empty())
    host_resources.cpu_warning = "it is not bound to CPUs: " + claim.warning;
  host_resources.external_fds.push_back(
      {STDIN_FILENO, FERRY_TRY(make_input(context_.spec, rank, host_ends.pipes))});
  host_resources.external_fds.push_back(
      {STDOUT_FILENO,
       FERRY_TRY(make_output(host_ends.pipes.output, context_.spec.rules.output_is_terminal))});
  Fd errors = FERRY_TRY(make_output(host_ends.pipes.error));
  const bool reports = context_.spec.part_of(rank).binding.report || !claim.warning.empty();
  if (purpose == ClaimFor::launch && reports) report_binding(describe(rank), claim, errors);
  host_resources.external_fds.push_back({STDERR_FILENO, std::move(errors)});
  if (context_.spec.rules.rank_lasts == protocol::RankLasts::while_inherited_pipe_is_open) {
    host_resources.external_fds.push_back(
        {inherited_pipe_number, FERRY_TRY(make_output(host_ends.inherited_pipe))});
  }
  host_resources.external_fds.push_back({agent_socket_number, std::move(rank_end)});
  return std::pair(std::move(host_resources), std::move(host_ends));
}

void Ranks::adopt(protocol::RankReport report, std::unique_ptr<image::Process> process,
                  HostEnds host_ends) {
  const Rank rank = report.rank;
  if (!has_mpi_process(report.stage)) process->forget_main_pid();
  report.pid = process->pid();
  Hosted& hosted = *(hosted_[rank] = std::make_unique<Hosted>(report));
  hosted.cpus = std::move(host_ends.cpus);
  hosted.process = std::move(process);
  hosted.inherited_pipe = std::move(host_ends.inherited_pipe);
  hosted.socket.emplace(context_.loop, std::move(host_ends.socket),
                        std::move(host_ends.socket_of_rank),
                        [this, rank](const protocol::FromRank& message) {
                          hear(rank, message);
                          // Dials come in bursts, and a rank that is awake takes its links without
                          // a wake-up.
                          if (std::holds_alternative<protocol::Dial>(message)) hear_all(rank);
                        });
  hosted.signals.emplace(context_.loop, hosted.process);
  hosted.exit_watch.emplace(context_.loop, hosted.process->exit_notice());
  hosted.exit_watch->when_readable([this, rank] { on_first_exit(rank); });
  if (has_mpi_process(report.stage)) watch_mpi_process(rank);
  if (report.stage == protocol::RankStage::started) preload_check_.on_rank_started();
  output_.attach(rank, std::move(host_ends.pipes));
  if (grace_after_sigterm_) terminate_all(*grace_after_sigterm_);
  handlers_.on_change(rank);
}

void Ranks::inherit(const protocol::RankReport& exited) {
  hosted_[exited.rank] = std::make_unique<Hosted>(exited);
  output_.attach(exited.rank, {});
  handlers_.on_change(exited.rank);
}

void Ranks::hear(Rank rank, const protocol::FromRank& message) {
  const auto* initialized = std::get_if<protocol::Initialized>(&message);
  if (initialized != nullptr) end_last_program(rank);
  if (!hosted_.contains(rank)) return;
  if (Hosted* hosted = alive(rank); hosted != nullptr && initialized != nullptr) {
    if (has_mpi_process(hosted->report.stage) && context_.spec.rank_count() > 1)
      return end_job(job_exit_for_second_start(describe(rank)));
    if (hosted->report.stage != protocol::RankStage::started) ++hosted->report.program.number;
    hosted->report.program.pid = initialized->pid;
    hosted->process->set_main_pid(initialized->pid);
    watch_mpi_process(rank);
    hosted->report.pid = hosted->process->pid();
    if (const Result<> movable = hosted->process->check_start(); !movable)
      hosted->report.obstacle = movable.error().message;
  }
  const auto* finalized = std::get_if<protocol::Finalized>(&message);
  if (initialized || finalized) {
    hosted_.at(rank)->report.program.may_fail_alone = finalized && finalized->may_fail_alone;
    hosted_.at(rank)->report.program.may_die_alone = finalized && finalized->may_die_alone;
    using Stage = protocol::RankStage;
    hosted_.at(rank)->report.stage = initialized ? Stage::initialized : Stage::finalized;
    handlers_.on_change(rank);
    if (!initialized) note_end_of_mpi(rank);
    watch_for_exec(rank);
  } else if (const auto* abort = std::get_if<protocol::Abort>(&message)) {
    end_job(job_exit_for_abort(describe(rank), *abort));
  } else if (const auto* rdma = std::get_if<protocol::RdmaState>(&message)) {
    hosted_.at(rank)->report.rdma_port = rdma->port;
    handlers_.on_message(rank, message);
  } else {
    handlers_.on_message(rank, message);
  }
}

// A handler of a message may forget the rank.
void Ranks::hear_all(Rank rank) {
  while (Hosted* sender = alive(rank)) {
    const auto message = sender->socket->take_message();
    if (!message) break;
    hear(rank, *message);
  }
}

PreloadCheck::Pids Ranks::unheard() const {
  PreloadCheck::Pids pids;
  for (const auto& [rank, hosted] : hosted_) {
    if (hosted->process && hosted->report.stage == protocol::RankStage::started)
      pids[rank] = hosted->report.pid;
  }
  return pids;
}

void Ranks::end_job(protocol::JobExit job_exit) {
  if (ending_) return;
  end_all();
  handlers_.on_job_exit(std::move(job_exit));
}

void Ranks::end_all(Duration grace) {
  if (std::exchange(ending_, true)) return;
  next_signal_.after(timeouts::rank_sigterm, [this, grace] { terminate_all(grace); });
}

void Ranks::terminate_all(Duration grace) {
  if (is_in_grace())
    return next_signal_.at(grace_ends_at_, [this, grace] { terminate_all(grace); });
  grace_after_sigterm_ = grace;
  // SIGCONT stops all threads of a traced process, and any of them may then take the SIGTERM.
  std::vector<std::weak_ptr<image::Process>> gated;
  for (const auto& [rank, hosted] : hosted_) {
    const bool has_had_it = std::exchange(hosted->terminated, true);
    if (!hosted->process) continue;
    if (!has_had_it && !hosted->is_spared()) hosted->process->send_signal(SIGTERM);
    if (image::gate_of(*hosted->process).is_closed()) {
      gated.push_back(hosted->process);
    } else {
      hosted->process->send_signal(SIGCONT);
    }
  }
  if (gated.empty()) return next_signal_.after(grace, [this] { kill_all(); });
  next_signal_.after(grace / 2, [this, gated, grace] {
    for (const auto& each : gated) {
      if (const auto process = each.lock()) process->send_signal(SIGCONT);
    }
    next_signal_.after(grace / 2, [this] { kill_all(); });
  });
}

void Ranks::kill_all() {
  if (is_in_grace()) return next_signal_.at(grace_ends_at_, [this] { kill_all(); });
  for (const auto& [rank, hosted] : hosted_) {
    if (!hosted->is_spared()) kill(*hosted);
  }
}

// The end of the first process then ends the rank, and so all its other processes.
void Ranks::kill(Hosted& hosted) {
  hosted.killed = true;
  if (hosted.process) hosted.process->send_signal(SIGKILL);
}

void Ranks::set_obstacle(Rank rank, std::string obstacle) {
  Hosted* hosted = alive(rank);
  if (hosted == nullptr || hosted->report.obstacle == obstacle) return;
  hosted->report.obstacle = std::move(obstacle);
  handlers_.on_change(rank);
}

void Ranks::signal(Rank rank, int number) {
  if (Hosted* hosted = alive(rank)) hosted->signals->send(number);
}

void Ranks::signal_all(int number) {
  for (const auto& [rank, hosted] : hosted_) {
    if (hosted->process) hosted->signals->send(number);
  }
}

void Ranks::hold_signals(Rank rank) {
  if (Hosted* hosted = alive(rank)) hosted->signals->hold();
}

std::vector<int> Ranks::unsent_signals(Rank rank) const {
  const Hosted* hosted = alive(rank);
  return hosted != nullptr ? hosted->signals->unsent() : std::vector<int>();
}

void Ranks::release_signals(Rank rank, std::span<const int> missed) {
  if (Hosted* hosted = alive(rank)) hosted->signals->release(missed);
}

void Ranks::forget(Rank rank) {
  if (alive(rank) != nullptr) ++departures_;
  if (hosted_.erase(rank) > 0) handlers_.on_change(rank);
}

void Ranks::tell(Rank rank, const protocol::ToRank& message, std::vector<Fd> descriptors) {
  Hosted* hosted = alive(rank);
  if (hosted == nullptr || hosted->report.stage == protocol::RankStage::mpi_ended) return;
  if (hosted->awaits_resume && std::holds_alternative<protocol::FreezeAnswer>(message)) return;
  if (std::holds_alternative<protocol::Flush>(message)) hosted->awaits_resume = true;
  if (std::holds_alternative<protocol::Resume>(message)) {
    hosted->awaits_resume = false;
    ++hosted->unanswered_resumes;
  }
  hosted->socket->send({message, hosted->report.program.pid}, std::move(descriptors));
}

std::size_t Ranks::backlog(Rank rank) const {
  const Hosted* hosted = alive(rank);
  return hosted != nullptr ? hosted->socket->backlog() : 0;
}

bool Ranks::is_stopped(Rank rank) const {
  const Hosted* hosted = alive(rank);
  if (hosted == nullptr) return false;
  const std::string status = image::read_proc(hosted->report.pid, "status").value_or("");
  const std::string_view state = image::value_after(status, "State");
  return state.starts_with('T') || state.starts_with('t');
}

bool Ranks::is_resuming(Rank rank) const {
  const Hosted* hosted = alive(rank);
  return hosted != nullptr && hosted->unanswered_resumes > 0;
}

void Ranks::note_resumed(Rank rank) {
  if (is_resuming(rank)) --alive(rank)->unanswered_resumes;
}

bool Ranks::awaits_resume(Rank rank) const {
  const Hosted* hosted = alive(rank);
  return hosted != nullptr && hosted->awaits_resume;
}

std::vector<protocol::RankReport> Ranks::reports() const {
  std::vector<protocol::RankReport> all;
  all.reserve(hosted_.size());
  for (const auto& [rank, hosted] : hosted_) {
    protocol::RankReport& report = all.emplace_back(hosted->report);
    report.has_store = hosted->process && hosted->process->store();
    report.shares_memory = hosted->process && !hosted->process->group_memory()->is_empty();
  }
  return all;
}

std::size_t Ranks::running_count() const {
  return std::ranges::count_if(hosted_,
                               [](const auto& each) { return !each.second->report.exited; });
}

std::optional<protocol::RankReport> Ranks::find(Rank rank) const {
  const auto found = hosted_.find(rank);
  if (found == hosted_.end()) return std::nullopt;
  return found->second->report;
}

std::shared_ptr<image::Process> Ranks::process(Rank rank) {
  const Hosted* hosted = alive(rank);
  return hosted != nullptr ? hosted->process : nullptr;
}

bool Ranks::any_alive() const {
  return is_cleaning_up() ||
         std::ranges::any_of(hosted_, [](const auto& entry) { return !!entry.second->process; });
}

Ranks::Hosted* Ranks::alive(Rank rank) const {
  const auto found = hosted_.find(rank);
  return found != hosted_.end() && found->second->process ? found->second.get() : nullptr;
}

std::string Ranks::describe(Rank rank) const {
  return fmt::format("rank {} on node {}", rank, context_.spec.nodes[context_.self].name);
}

}  // namespace ferry::agent
