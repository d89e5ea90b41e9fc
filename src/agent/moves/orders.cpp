// What an agent does for `ferry drain` and `move`. holds.cpp closes and opens the node.
#include "agent/moves/moves.h"

namespace ferry::agent {
namespace {

constexpr std::size_t clients_max = 256;

const move::MoveOptions* move_options_of(const move::Order& order) {
  if (const auto* hold = std::get_if<move::HoldOrder>(&order)) return &hold->drain.move_options;
  if (const auto* cordon = std::get_if<move::CordonOrder>(&order)) return &cordon->move_options;
  if (const auto* transfer = std::get_if<move::MoveOrder>(&order)) return &transfer->move_options;
  return nullptr;
}

net::Task answer_to(Caller caller) {
  return [caller = std::move(caller)] { answer(caller, move::Completion{}); };
}

}  // namespace

void Moves::execute(Caller caller, const move::Order& order) {
  if (std::string objection = find_objection(order); !objection.empty()) {
    return answer(caller, move::Completion{std::move(objection)});
  }
  std::visit([&](const auto& kind) { execute(caller, kind); }, order);
  move_context_.on_change();
}

std::string Moves::find_objection(const move::Order& order) const {
  const protocol::JobSpec& spec = move_context_.context.spec;
  if (spec.native) return "the job was started with --native, so its ranks cannot move";
  if (move_context_.ended) return move::job_is_ending;
  const move::MoveOptions* move_options = move_options_of(order);
  const auto unknown = [&](NodeId node) { return node >= spec.node_count(); };
  if (move_options && std::ranges::any_of(move_options->only, unknown))
    return "the job has no such node";
  return "";
}

void Moves::execute(Caller caller, const move::ClusterViewOrder&) {
  move_context_.request_cluster_view([caller](move::ClusterView cluster_view) {
    answer(caller, move::Completion{.cluster_view = std::move(cluster_view)});
  });
}

void Moves::execute(Caller caller, const move::CordonOrder& order) {
  cordon(order.party);
  move_context_.tree.when_root_knows(answer_to(caller));
  move::MoveOptions options = order.move_options;
  const Duration wait = 2 * drain::wait_for_cordons(options.deadline);
  options.note_delay(wait);
  awaited_drain_ = order.party;
  drain_after_cordon_.after(wait, [this, options] {
    const std::optional<Party> party = std::exchange(awaited_drain_, std::nullopt);
    if (party && holds_.has(party->holder)) drain_unasked(*party, options, [](const auto&) {});
  });
}

std::shared_ptr<Client> Moves::find_client(move::OrderId id) const {
  const auto found = std::ranges::find(clients_, id, &Client::order_id);
  return found != clients_.end() ? *found : nullptr;
}

std::shared_ptr<Client> Moves::add_client(move::OrderId id, const Caller& caller) {
  if (clients_.size() == clients_max) {
    clients_.front()->can_come_back = false;
    clients_.pop_front();
  }
  return clients_.emplace_back(
      std::make_shared<Client>(Client{.order_id = id, .callers = {caller}, .can_come_back = true}));
}

void Moves::execute(Caller caller, const move::HoldOrder& hold) {
  const move::DrainOrder& order = hold.drain;
  if (order.move_options.dry_run) {
    return tasks_.emplace_back(move_context_, handover_, std::nullopt, order.move_options)
        .add_client(std::make_shared<Client>(Client{.callers = {caller}}));
  }
  const auto known = find_client(order.id);
  if (!known) {
    awaited_drain_.reset();
    cordon(hold.party);
    if (!holds_.has(hold.party.holder))
      return answer(caller, move::Completion{"a later `ferry roll` has finished with it"});
    drain_for(hold.party, order.move_options, false)
        .add_client(add_client(order.id, order.wait ? caller : Caller()));
  }
  if (!order.wait) return move_context_.tree.when_root_knows(answer_to(caller));
  if (!known) return;
  if (auto& end = known->completion; end && end->failure.empty() && !is_drained())
    end->failure = move::was_reopened;
  known->reconnect(caller);
}

void Moves::drain_unasked(Party party, const move::MoveOptions& move_options,
                          DrainDriver::OnEnd on_end) {
  const std::string objection = find_objection(move::HoldOrder{party, {move_options}});
  if (!objection.empty()) return on_end(objection);
  cordon(party);
  drain_for(party, move_options, true).add_listener(std::move(on_end));
}

void Moves::try_drain(const move::MoveOptions& dry_run, DrainDriver::OnEnd on_end) {
  const std::string objection = find_objection(move::HoldOrder{.drain = {dry_run}});
  if (!objection.empty()) return on_end(objection);
  tasks_.emplace_back(move_context_, handover_, std::nullopt, dry_run)
      .add_listener(std::move(on_end));
  move_context_.on_change();
}

void Moves::move_unasked(const std::vector<Rank>& ranks, const move::MoveOptions& move_options,
                         DrainDriver::OnEnd on_end) {
  const std::string objection = find_objection(move::MoveOrder{ranks, move_options});
  if (!objection.empty()) return on_end(objection);
  tasks_
      .emplace_back(move_context_, handover_, ranks,
                    with_deadline_of_node(with_method_of_job(move_options)))
      .add_listener(std::move(on_end));
  move_context_.on_change();
}

void Moves::receive(NodeId from, const drain::Recall& recall) {
  const move::MoveOptions options = recall.options_for(from);
  if (!find_objection(move::MoveOrder{{}, options}).empty() || !recalling_.insert(from).second)
    return;
  const auto epoch_here = [this](Rank rank) {
    return move_context_.hosts(rank) ? std::optional(move_context_.ranks.find(rank)->epoch)
                                     : std::nullopt;
  };
  tasks_
      .emplace_back(move_context_, handover_, recall.ranks_to_move(epoch_here),
                    with_deadline_of_node(options))
      .serve_recall(from, recall, [this, from] { recalling_.erase(from); });
  move_context_.on_change();
}

void Moves::receive(NodeId from, const drain::RecallEnded& answer) {
  for (DrainDriver& task : tasks_) task.on_recall_ended(from, answer);
}

void Moves::receive(NodeId, drain::GateHeld) {
  for (DrainDriver& task : tasks_) task.on_gate_held();
}

// Nobody has chosen the pace of the other moves for a deadline. So the drain takes over their
// ranks, and a move that has got far freezes at once. A drain that is only repeated calls off
// nothing.
void Moves::note_deadline(Duration deadline) {
  const Instant now = Clock::now();
  const bool is_first = power_off_ == never;
  power_off_ = std::min(power_off_ > now ? power_off_ : never, now + deadline);
  for (DrainDriver& task : tasks_) {
    if (!task.is_move()) continue;
    if (is_first && !task.has_got_far()) {
      task.cancel("called off, as the node's drain has a deadline");
    } else if (is_first || deadline > 0s) {
      task.amend({.deadline = is_first ? 0s : deadline});
    }
  }
}

move::MoveOptions Moves::with_deadline_of_node(move::MoveOptions options) const {
  const Instant now = Clock::now();
  if (power_off_ != never && power_off_ > now) options.deadline = power_off_ - now;
  return options;
}

move::MoveOptions Moves::with_method_of_job(move::MoveOptions options) const {
  if (options.method == move::Method::automatic)
    options.method = move_context_.context.spec.auto_drain_config.method;
  return options;
}

DrainDriver* Moves::find_drain() {
  const auto task = std::ranges::find_if(
      tasks_, [](const DrainDriver& known) { return known.is_drain() && !known.cancelled(); });
  return task != tasks_.end() ? &*task : nullptr;
}

DrainDriver& Moves::drain_for(Party party, const move::MoveOptions& move_options, bool unasked) {
  constexpr std::array by_ferry{Holder::slowness, Holder::health, Holder::scheduler,
                                Holder::sigterm};
  const bool has_no_method = std::ranges::count(by_ferry, party.holder) > 0 && !find_drain();
  DrainDriver& task =
      drain(has_no_method ? with_method_of_job(move_options) : move_options, unasked);
  parties_of_drain_[party.holder] = party;
  return task;
}

DrainDriver& Moves::drain(const move::MoveOptions& move_options, bool unasked) {
  if (move_options.deadline) {
    note_deadline(*move_options.deadline);
    move_context_.late_warning.on_deadline(*move_options.deadline, !unasked);
  }
  // SIGTERM has a deadline too, but may only end the agent.
  move_context_.is_doomed |=
      holds_.has(Holder::health) || (move_options.deadline && !holds_.has(Holder::sigterm));
  DrainDriver* task = find_drain();
  if (task == nullptr) {
    if (!is_drained())
      move_context_.tree.record(Note{Note::Kind::draining, move_options.cause, unasked});
    task = &tasks_.emplace_back(move_context_, handover_, std::nullopt,
                                with_deadline_of_node(move_options));
    parties_of_drain_.clear();
  }
  task->amend(move_options);
  move_context_.on_change();
  return *task;
}

void Moves::execute(Caller caller, const move::MoveOrder& order) {
  if (const auto known = find_client(order.id)) return known->reconnect(caller);
  if (order.move_options.only != std::vector{move_context_.context.self}) {
    DrainDriver& task = tasks_.emplace_back(move_context_, handover_, order.ranks,
                                            with_deadline_of_node(order.move_options));
    task.add_client(add_client(order.id, caller));
    return task.on_cluster_view(order.cluster_view);
  }
  move::Completion completion{.elsewhere = order.ranks};
  std::erase_if(completion.elsewhere, [this](Rank rank) {
    return move_context_.hosts(rank) && !move_context_.leaving.contains(rank);
  });
  answer(caller, completion);
}

}  // namespace ferry::agent
