// An admin patches every node with `ferry roll`, and repeats that until it succeeds. Meanwhile the
// command is killed or started twice, its host reboots, roots lose power and the network fails.
// Each node must be patched exactly once, and none may lose power with ranks.
#include "base/overloaded.h"
#include "base/timeouts/rejoin.h"
#include "protocol/roll/rollout.h"
#include "protocol/roll/turn.h"
#include "simulator/campaign.h"
#include "simulator/roll_site.h"

namespace ferry::simulator {
namespace {

using namespace protocol;
using roll::Rollout;
using roll::Turn;

constexpr Duration grace = 10s;
constexpr Duration return_timeout = 60s;
constexpr Duration drain_timeout = 30s;
constexpr Duration faults_end = 4min;
constexpr Duration whole_time = 40min;

// A campaign in which one of these never happens has lost its teeth.
constexpr std::array must_happen_in_rolls = {"agents of replaced machines that left",
                                             "commands followed by a later roll",
                                             "commands whose end was lost",
                                             "commands that failed",
                                             "faults: roots lost",
                                             "nodes that came back too late",
                                             "rolls taken over"};

template <class Machine>
struct Process {
  Machine machine;
  std::shared_ptr<Actor> actor;
  std::uint64_t events = 0;  // a view counts only if there was none since its question
  Task on_exit;
};

class RollTrial {
 public:
  explicit RollTrial(Stage& stage) : stage_(stage) {}
  void run_to_the_end();

 private:
  using Roll = std::shared_ptr<Process<Rollout>>;
  using TurnProcess = std::shared_ptr<Process<Turn>>;

  void start_roll();
  void poll(const auto& process);
  void act(const auto& process);
  bool has_exited(const Roll& roll);
  static bool has_exited(const TurnProcess& turn);
  void perform(const auto&, const roll::Write& write);
  void perform(const Roll& roll, const Rollout::Drain& drain);
  void perform(const Roll& roll, const Rollout::StartTurn& start);
  void perform(const Roll& roll, const Rollout::BringBack& order);
  void perform(const Roll& roll, const Rollout::Notice& notice);
  void perform(const TurnProcess& turn, const Turn::RunCommand&);
  void patch(const TurnProcess& turn, NodeId node);
  void replace(const TurnProcess& turn, NodeId node);
  void end_command(const TurnProcess& turn, std::uint8_t status, Duration delay = 0s);
  void reboot(NodeId node, Duration delay, Duration length);
  void keep_busy();
  void strike();
  std::shared_ptr<Actor> new_actor() { return std::make_shared<Actor>(stage_.scheduler); }

  Stage& stage_;
  Dice& dice_ = stage_.dice;
  NodeId node_count_ = dice_.percent(10) ? dice_.between(12, 16) : dice_.between(3, 6);
  RollSite site_{stage_, node_count_, dice_.below(3)};
  std::uint32_t at_once_ = dice_.between(1, std::min(node_count_ - 2, 3U));
  std::vector<int> patches_ = std::vector<int>(node_count_);
  std::set<NodeId> away_;      // from the start of its command until a roll opens it
  std::set<NodeId> in_doubt_;  // as a roll has told the admin
  std::map<const void*, NodeId> nodes_of_turns_;
  std::vector<Roll> rolls_;  // that run
  std::vector<TurnProcess> turns_;
  bool is_complete_ = false;
};

void RollTrial::start_roll() {
  if (is_complete_) return;
  roll::Settings settings{.roll = 1,
                          .random = dice_.below(UINT32_MAX),
                          .at_once = at_once_,
                          .grace = grace,
                          .timeout = return_timeout};
  for (NodeId node = 0; node < node_count_; ++node) settings.nodes.push_back(node);
  for (const NodeId node : std::exchange(in_doubt_, {}))
    (patches_[node] > 0 ? settings.succeeded : settings.to_repeat).insert(node);
  stage_.trace("a roll starts");
  poll(rolls_.emplace_back(new Process<Rollout>{Rollout(settings), new_actor()}));
}

void RollTrial::poll(const auto& process) {
  if constexpr (requires { process->machine.pulse(); }) {
    if (process->machine.runs_command()) return process->machine.pulse(), act(process);
  }
  const auto is_current = [process, events = ++process->events] {
    return process->events == events;
  };
  process->actor->after(timeouts::roll_poll_interval, [=, this] {
    if (is_current()) poll(process);
  });
  const auto take = [=, this](const tree::Overview& overview) {
    if (!is_current() || !overview.is_settled) return;
    ledger::Ledger entries;
    entries.merge(overview.ledger_entries);
    if constexpr (requires { process->machine.ending(); }) {
      process->machine.on_view({entries, overview.nodes}, stage_.now());
    } else {
      process->machine.on_view({entries, overview.nodes});
    }
    act(process);
  };
  site_.ask_for_overview([=, this](const tree::Overview& overview) {
    process->actor->after(dice_.span(100us, 200ms), [=] { take(overview); });
  });
}

void RollTrial::act(const auto& process) {
  for (const auto& action : process->machine.take_actions())
    std::visit([&](const auto& kind) { perform(process, kind); }, action);
  if (has_exited(process)) return process->actor->end();
  process->actor->after(process->machine.pause(), [=, this, events = ++process->events] {
    if (process->events == events) poll(process);
  });
}

bool RollTrial::has_exited(const Roll& roll) {
  const auto ending = roll->machine.ending();
  if (!ending) return false;
  stage_.trace("a roll ends in way {}", static_cast<int>(*ending));
  if (ending == Rollout::Ending::taken_over) ++stage_.tally["rolls taken over"];
  if (ending == Rollout::Ending::complete) {
    require(std::ranges::count(patches_, 0) == 0, "a complete roll has skipped a node");
    require(away_.empty(), "a complete roll has left a node drained");
    is_complete_ = true;
  }
  std::erase(rolls_, Roll(roll));
  return true;
}

bool RollTrial::has_exited(const TurnProcess& turn) {
  if (turn->machine.is_over()) turn->on_exit();
  return turn->machine.is_over();
}

void RollTrial::perform(const auto&, const roll::Write& write) {
  std::visit([this](const auto& entry) { site_.write(entry); }, write.entry);
}

void RollTrial::perform(const Roll& roll, const Rollout::Drain& drain) {
  const auto left = std::make_shared<std::ptrdiff_t>(std::ssize(drain.nodes));
  const auto answer = [=, this](bool has_succeeded) {
    *left = -1;
    roll->machine.on_drained(drain.nodes, has_succeeded);
    act(roll);
  };
  for (const NodeId node : drain.nodes) {
    site_.drain(node, {ledger::Holder::roll, drain.term}, [=, this] {
      roll->actor->after(dice_.span(1ms, 2s), [=] {
        if (--*left == 0) answer(true);
      });
    });
  }
  roll->actor->after(drain_timeout, [=] {
    if (*left > 0) answer(false);
  });
}

void RollTrial::perform(const Roll& roll, const Rollout::StartTurn& start) {
  const TurnProcess turn =
      turns_.emplace_back(new Process<Turn>{Turn(start.term, start.node, false), new_actor()});
  nodes_of_turns_[turn.get()] = start.node;
  turn->on_exit = [=, this] {
    roll->actor->after(1ms, [=, this] {
      roll->machine.on_turn_ended(start.node);
      act(roll);
    });
  };
  turn->actor->after(dice_.span(1ms, 3s), [=, this] { poll(turn); });
}

// As cli::bring_back().
void RollTrial::perform(const Roll& roll, const Rollout::BringBack& order) {
  roll->actor->after(dice_.span(1ms, 1s), [=, this] {
    const ledger::RollStep& step = order.step;
    RollSite::Machine& machine = site_.machine(step.node);
    const bool has_rebooted =
        machine.boot != step.boot || machine.generation != generation_of(step.agent);
    machine.awaits_offer = site_.agent(step.node) == nullptr;
    const bool opens = !machine.awaits_offer && (has_rebooted || !order.needs_reboot);
    if (opens) site_.release(step.node, {ledger::Holder::roll, order.term});
    if (opens) away_.erase(step.node);
    roll->machine.on_brought_back(step, opens);
    act(roll);
  });
}

void RollTrial::perform(const Roll&, const Rollout::Notice& notice) {
  using enum Rollout::Notice::Kind;
  stage_.trace("notice {} for node {}", static_cast<int>(notice.kind), notice.step.node);
  if (notice.kind == follows_command) ++stage_.tally["commands followed by a later roll"];
  if (notice.kind == command_failed) ++stage_.tally["commands that failed"];
  if (notice.kind == timed_out) ++stage_.tally["nodes that came back too late"];
  if (notice.kind != command_lost) return;
  ++stage_.tally["commands whose end was lost"];
  const auto runs_on = [&](const TurnProcess& turn) {
    return nodes_of_turns_.at(turn.get()) == notice.step.node && !turn->machine.is_over();
  };
  if (std::ranges::none_of(turns_, runs_on)) in_doubt_.insert(notice.step.node);
}

void RollTrial::perform(const TurnProcess& turn, const Turn::RunCommand&) {
  const NodeId node = nodes_of_turns_.at(turn.get());
  stage_.trace("the command for node {} starts", node);
  const auto is_rival = [&](const TurnProcess& other) {
    return other != turn && nodes_of_turns_.at(other.get()) == node &&
           other->machine.runs_command();
  };
  require(std::ranges::none_of(turns_, is_rival), "node {} has two commands at once", node);
  require(patches_[node] == 0, "node {} is patched twice", node);
  require(!site_.is_open(node), "the command for node {} starts while it takes ranks", node);
  away_.insert(node);
  require(away_.size() <= at_once_, "{} nodes are away at once", away_.size());
  turn->actor->after(dice_.span(10ms, 40s), [=, this] {
    if (dice_.percent(10))
      return end_command(turn, dice_.one_of<std::uint8_t>({1, Turn::status_of_cut_off}));
    dice_.percent(15) && site_.machine(node).generation == 0 ? replace(turn, node)
                                                             : patch(turn, node);
  });
}

void RollTrial::patch(const TurnProcess& turn, NodeId node) {
  ++patches_[node];
  const Duration length = dice_.span(100ms, 90s);
  switch (dice_.below(4)) {
    case 0:  // it needs no reboot
      return end_command(turn, 0);
    case 1:  // the reboot follows the command's end, and may cut its ssh off
      reboot(node, dice_.span(1ms, grace / 2), length);
      return end_command(turn, dice_.one_of<std::uint8_t>({0, Turn::status_of_cut_off}));
    case 2:  // the command waits for the reboot
      reboot(node, 0s, length);
      return end_command(turn, 0, length);
    default:  // and then reboots once more, when the node may have an agent again
      reboot(node, 0s, length);
      turn->actor->after(length + dice_.span(1s, 40s), [=, this] {
        reboot(node, 0s, length);
        end_command(turn, 0, 1ms);
      });
  }
}

// As `ferry replace`, which is repeated until the new machine serves the job.
void RollTrial::replace(const TurnProcess& turn, NodeId node) {
  const bool is_new = site_.machine(node).generation > 0;
  if (is_new && site_.agent(node) != nullptr) return end_command(turn, 0);
  if (!is_new && site_.replace(node)) ++patches_[node];
  turn->actor->after(1s, [=, this] { replace(turn, node); });
}

void RollTrial::end_command(const TurnProcess& turn, std::uint8_t status, Duration delay) {
  turn->actor->after(delay, [=, this] {
    stage_.trace("the command for node {} exits with {}", nodes_of_turns_.at(turn.get()), status);
    turn->machine.on_command_ended(status);
    act(turn);
  });
}

void RollTrial::reboot(NodeId node, Duration delay, Duration length) {
  stage_.scheduler.after(delay, [=, this] { site_.power_off(node); });
  stage_.scheduler.after(delay + length, [=, this] { site_.power_on(node); });
}

// The admin repeats the command, `ferry watch` starts agents, and ranks take any node that is open.
void RollTrial::keep_busy() {
  if (rolls_.empty()) start_roll();
  const NodeId node = dice_.below(node_count_);
  site_.machine(node).awaits_offer = site_.agent(node) == nullptr;
  site_.spread_ranks();
  stage_.scheduler.after(dice_.span(100ms, 4s), [this] { keep_busy(); });
}

void RollTrial::strike() {
  const bool is_over = stage_.now() > Instant(faults_end);
  site_.loss_percent = is_over ? 0 : dice_.one_of({0, 0, 10});
  if (is_over) return;
  const std::uint32_t fault = dice_.below(10);
  const NodeId node = dice_.percent(50) ? 0 : dice_.below(node_count_);
  RollSite::Agent* agent = site_.agent(node);
  stage_.trace("fault {}, at node {}", fault, node);
  if (fault == 0) {  // the admin's host reboots
    for (const TurnProcess& turn : std::exchange(turns_, {})) turn->actor->end();
  }
  if (fault <= 2) {
    for (const Roll& roll : std::exchange(rolls_, {})) roll->actor->end();
  }
  if (fault >= 2 && fault <= 4) start_roll();
  if (fault == 5 && agent != nullptr) agent->cut_off_until = stage_.now() + dice_.span(100ms, 40s);
  if (fault >= 6 && site_.is_open(node) && agent->report.ranks.empty()) {
    site_.power_off(node);
    stage_.scheduler.after(dice_.span(1s, 30s), [=, this] { site_.power_on(node); });
  }
  stage_.scheduler.after(dice_.span(200ms, 40s), [this] { strike(); });
}

void RollTrial::run_to_the_end() {
  stage_.scheduler.after(10s, [this] { keep_busy(); });
  if (dice_.percent(90)) stage_.scheduler.after(10s, [this] { strike(); });
  while (!is_complete_ && stage_.scheduler.run_next(Instant(whole_time))) {
  }
  require(is_complete_, "the roll is never complete");
  const Instant end = std::max(stage_.now(), Instant(faults_end)) + 2min;
  while (stage_.scheduler.run_next(end)) {
  }
  site_.check_that_all_agree();
  for (NodeId node = 0; node < node_count_; ++node)
    require(site_.agent(node) == nullptr || site_.is_open(node), "node {} stays drained", node);
  stage_.tally["nodes patched"] += node_count_;
}

}  // namespace

bool try_rolls(std::uint64_t first_seed, std::uint64_t count) {
  Tally total;
  for (std::uint64_t seed = first_seed; seed < first_seed + count; ++seed) {
    Stage stage{Dice(seed), count == 1, std::move(total)};
    try {
      RollTrial(stage).run_to_the_end();
    } catch (const Violation& violation) {
      fmt::print("violation in seed {}: {}\n", seed, violation.what());
      return false;
    }
    total = std::move(stage.tally);
  }
  for (const auto& [what, times] : total) fmt::print("{:12} {}\n", times, what);
  const auto has_happened = [&](const char* what) { return total.contains(what); };
  const bool thorough = count < 500 || std::ranges::all_of(must_happen_in_rolls, has_happened);
  fmt::print("{} rolls {}\n", count, thorough ? "kept every promise" : "left a case untried");
  return thorough;
}

}  // namespace ferry::simulator
