#include "agent/moves/source/outgoing_transfer.h"

#include "base/hostlist.h"
#include "base/overloaded.h"
#include "base/refusal.h"

namespace ferry::agent {
namespace {

using Step = Source::Step;

// The root learns of a transfer from its destination. A source that is deeper in the tree than this
// reports its free slots only with the next heartbeat. So a transfer needs no more messages in a
// large job than in a small job.
constexpr std::size_t prompt_report_hops_max = 2;

const char* hold_point_of(Step step) {
  switch (step) {
    case Step::inspect:
      return "source.prepare";
    case Step::precopy:
      return "source.pre-copy";
    case Step::flush:
      return "source.flush";
    case Step::stop_twins:
    case Step::stop_others:
      return "source.freeze";
    case Step::resume:
      return "source.resume";
    default:
      return "";
  }
}

}  // namespace

// A rank that stays counts as one CPU.
bool has_spare_cpus(const MoveContext& node) {
  constexpr double spare_cpus_min = 0.75;
  auto used = static_cast<double>(node.running_ranks());
  for (const auto& [rank, transfer] : node.leaving)
    used += std::max(0.0, transfer->profile_of(rank).cpus_used - 1);
  return usable_cpu_count() - used >= spare_cpus_min;
}

OutgoingTransfer::OutgoingTransfer(MoveContext& node, protocol::drain::StartTransfer start)
    : Driver(node.context.loop, std::move(start.plan), std::move(start.groups), node.timing,
             Clock::now()),
      node_(node),
      context_{node, machine(), {start.accepted}, [this](Event event) { feed(std::move(event)); }},
      file_check_(context_, ranks_, std::move(start.node_list)) {
  node_.outgoing[machine().plan().id] = this;
  for (const std::vector<Rank>& tied : start.ties) machine_.tie(tied);
  for (const Rank rank : machine().roster().going_ranks()) {
    ranks_.try_emplace(rank, context_, rank);
    node_.leaving[rank] = this;
  }
}

OutgoingTransfer::~OutgoingTransfer() {
  node_.outgoing.erase(machine().plan().id);
  for (const auto& [rank, leaving] : ranks_) node_.leaving.erase(rank);
}

LeavingRank* OutgoingTransfer::find(Rank rank) {
  const auto found = ranks_.find(rank);
  return found != ranks_.end() ? &found->second : nullptr;
}

protocol::drain::NodeState::Move OutgoingTransfer::state_of(Rank rank) const {
  const LeavingRank& leaving = ranks_.at(rank);
  protocol::drain::NodeState::Move state = protocol::drain::state_of(machine(), rank);
  state.can_freeze &= at_rest();
  state.flushed = leaving.has_flushed();
  state.precopy = leaving.precopy_state();
  state.twin = leaving.replay().progress();
  state.link_bytes_per_second = leaving.replay().link_bytes_per_second();
  state.cpu_seconds_per_byte = leaving.replay().cpu_seconds_per_byte();
  state.keeps_its_cpus = machine().finding(rank).cpus == cpus_;
  state.memory_bytes = leaving.memory_bytes();
  return state;
}

move::RankProfile OutgoingTransfer::profile_of(Rank rank) const {
  const LeavingRank& leaving = ranks_.at(rank);
  move::RankProfile profile = leaving.replay().profile(leaving.memory_bytes());
  profile.has_lane_for_twin = link_.has_lane_for_twin(rank);
  if (profile.replay_obstacle.empty() && !profile.has_lane_for_twin)
    profile.replay_obstacle = "its transfer has no stream to spare";
  return profile;
}

std::vector<OutgoingTransfer::Attempt> OutgoingTransfer::take_attempts() {
  std::vector<Attempt> attempts;
  if (!at_rest()) return attempts;
  for (auto& [rank, leaving] : ranks_) {
    if (!leaving.finished()) continue;
    leaving.log_progress();
    attempts.push_back(
        {leaving.outcome(), leaving.work().failure_kind() == ErrorKind::child_process});
    attempts.back().outcome.control_messages += file_check_.take_messages(rank);
  }
  for (const Attempt& attempt : attempts) {
    if (machine().doubts_other_paths(attempt.outcome.rank))
      node_.link_broker.paths().keep_state_on_listed_address();
    if (const auto peak = node_.memory.peak_of(attempt.outcome.rank)) peak->end_replay();
    node_.leaving.erase(attempt.outcome.rank);
    ranks_.erase(attempt.outcome.rank);
  }
  return attempts;
}

void OutgoingTransfer::perform(Action& action) {
  // The log says that the commit begins only once the consent is out.
  const bool is_vote = (std::holds_alternative<move::Send>(action) ||
                        std::holds_alternative<protocol::transfer::Send>(action)) &&
                       machine().move().phase() == protocol::MovePhase::commit &&
                       machine().move().outcome().reason.empty() && !machine().move().done();
  if (!is_vote) note_milestone();
  std::visit([this](auto& kind) { act(kind); }, action);
}

void OutgoingTransfer::on_rest() {
  note_milestone();
  if (machine().move().outcome().reason.empty()) link_.announce(machine().move().phase());
}

// Each rank has several events in every step, and nothing here may be done for all ranks on each.
void OutgoingTransfer::note_milestone() {
  const move::Source& common = machine().move();
  const Milestone reached{
      machine().step(),       common.phase(),    common.has_destination_answered(),
      common.awaits_method(), common.prepared(), common.outcome().reason.empty(),
      common.done()};
  if (std::exchange(milestone_, reached) == reached) return;
  for (auto& [rank, leaving] : ranks_) {
    leaving.log_progress();
    if (common.done()) leaving.release_locks();
  }
  if (machine().step() == Step::resume || (common.done() && common.outcome().arrived()))
    file_check_.lift_fence();
  node_.on_change();
}

void OutgoingTransfer::act(const protocol::transfer::Send& send) {
  node_.context.mesh.send(send.to, net::Topic::transfer,
                          send.message.with_times_shifted(-Clock::now().time_since_epoch()));
}

void OutgoingTransfer::act(const move::Send& send) {
  if (std::get_if<move::Invite>(std::get_if<move::ToWitness>(&send.message.body)))
    log_info("{}: asks {} to be the witness", subject(), node_.name_of(send.to));
  node_.send(send);
}

void OutgoingTransfer::act(Source::Work work) {
  LeavingRank& leaving = ranks_.at(work.rank);
  switch (work.step) {
    case Step::inspect:
      return leaving.inspect(survey_.view_for(work), cargo_.local_files_of(work.rank).files(),
                             memory_);
    case Step::precopy:
      if (!has_spare_cpus_) has_spare_cpus_ = has_spare_cpus(node_);
      if (*has_spare_cpus_ && !spare_cpus_.valid()) spare_cpus_ = find_spare_cpus(node_.ranks);
      if (machine().plan().is_wave) return leaving.chase(!*has_spare_cpus_, spare_cpus_);
      return leaving.precopy(!*has_spare_cpus_, spare_cpus_);
    case Step::flush:
      return leaving.flush();
    case Step::capture:
      return leaving.capture(survey_.view_for(work));
    case Step::send:
      return leaving.send(survey_.view_for(work));
    case Step::seal:
      return leaving.seal(file_check_.written_by_other_ranks(work.rank));
    case Step::resume:
      link_.on_dropped(work.rank);
      cargo_.on_dropped(work.rank);
      cargo_.local_files_of(work.rank).on_resumed(work.rank);
      return leaving.resume();
    default:
      return leaving.stop(work.step);
  }
}

void OutgoingTransfer::act(Source::Poll) {
  std::set<NodeId> destinations;
  for (const auto& [id, other] : node_.outgoing) destinations.insert(other->context_.destination());
  file_check_.start(destinations);
}

void OutgoingTransfer::act(Source::SendCargo send) {
  using enum GroupCargo::Moment;
  if (machine().plan().dry_run) return cargo_.send(trial);
  cargo_.send(send.is_frozen ? frozen : ahead);
}

void OutgoingTransfer::act(const Source::Retire& retire) {
  link_.close_streams();
  for (const Rank rank : retire.ranks)
    ranks_.at(rank).retire(cargo_.local_files_of(rank).on_departed(rank));
  if (node_.tree.hops_to_root() > prompt_report_hops_max) return;
  node_.tree.report_now();
  machine_.count_messages(node_.messages_to_root());
}

void OutgoingTransfer::act(Source::Locate locate) {
  log_info("{}: no word from the destination; asking the root for the rank",
           ranks_.at(locate.rank).work().log.subject());
  machine_.count_messages(node_.messages_to_root());
  node_.tree.locate(locate.rank,
                    [this, locate, alive = lifetime_.watch()](Tree::RankPosition found) {
                      if (alive.has_ended()) return;
                      feed([=](Source& source, Instant now) {
                        source.on_located(locate.rank, found.location.epoch, now);
                      });
                    });
}

void OutgoingTransfer::act(move::Source::ConnectProbe) {
  if (!machine().move().waits_out_outage())
    log_warning("{}: the destination is silent; probing its port", subject());
  link_.probe_ports();
}

// The pre-copy needs to know how many CPUs the ranks have used meanwhile.
void OutgoingTransfer::act(move::Source::OpenStreams open) {
  for (const Rank rank : machine().roster().going_ranks()) ranks_.at(rank).replay().read_counters();
  memory_.measure_again([this, open] {
    if (machine().step() == Step::prepare) link_.open_streams(open.count_max, open.may_be_wide);
  });
}

std::string OutgoingTransfer::subject() const {
  const std::vector<Rank> ranks = machine().roster().going_ranks();
  return fmt::format("{} {} to {}", ranks.size() == 1 ? "rank" : "ranks", compress_ranges(ranks),
                     node_.name_of(context_.destination()));
}

std::string_view OutgoingTransfer::hold_point_before(const Action& action) const {
  return std::visit(Overloaded{
                        [](Source::Work work) { return hold_point_of(work.step); },
                        [](Source::SendCargo) { return "departure.files"; },
                        [](Source::Replay) { return "source.replay"; },
                        [](Source::Poll poll) { return poll.is_frozen ? "source.copy" : ""; },
                        [](const Source::Retire&) { return "source.resume"; },
                        [](const protocol::transfer::Send& send) {
                          const auto* body = std::get_if<move::ToDestination>(&send.message.body);
                          if (std::get_if<move::Consent>(body)) return "source.commit";
                          return std::get_if<move::Grant>(body) ? "source.grant" : "";
                        },
                        [](const auto&) { return ""; },
                    },
                    action);
}

std::string OutgoingTransfer::describe_parties() const {
  return context_.describe_parties(ranks_.begin()->first);
}

}  // namespace ferry::agent
