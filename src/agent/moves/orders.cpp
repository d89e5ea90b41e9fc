// What an agent does for `ferry drain`, `undrain`, `move` and `cancel`.
#include "agent/moves/moves.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/rejoin.h"

namespace ferry::agent {
namespace {

using protocol::Cordon;

constexpr std::size_t clients_max = 256;

const move::MoveOptions* move_options_of(const move::Order& order) {
  if (const auto* drain = std::get_if<move::DrainOrder>(&order)) return &drain->move_options;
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

void Moves::execute(Caller caller, const move::CordonOrder&) {
  cordon();
  move_context_.tree.when_root_knows(answer_to(caller));
}

void Moves::cordon() {
  ++cordon_count_;
  if (move_context_.cordon != Cordon::open) return;
  move_context_.cordon = Cordon::draining;
  witness_.retire();
  for (auto& [id, incoming] : incoming_)
    incoming.abort({"it is being drained itself", move::RetryPolicy::undrain});
  move_context_.tree.report_now();
}

void Moves::execute(Caller caller, const move::UndrainOrder&) {
  undrain("called off by `ferry undrain`", "ferry undrain");
  answer_when_in_tree(caller);
}

void Moves::undrain(const std::string& for_drains, const std::string& cause, bool unasked) {
  for (DrainDriver& task : tasks_) {
    if (task.is_drain()) task.cancel(for_drains);
  }
  reopen(cause, unasked);
}

void Moves::reopen_unasked(const std::string& cause) {
  if (move_context_.ended) return;
  undrain("called off, as " + cause, cause, true);
  move_context_.on_change();
}

// A new agent begins as the root of a tree of its own.
void Moves::answer_when_in_tree(Caller caller) {
  if (move_context_.tree.sees_every_rank() ||
      Clock::now() > started_at_ + timeouts::new_agent_in_tree)
    return move_context_.tree.when_root_knows(answer_to(caller));
  move_context_.tree.request_cluster_view([=, this](const auto&) { answer_when_in_tree(caller); });
}

void Moves::execute(Caller caller, const move::CancelOrder&) {
  cancel(answer_to(caller));
}

void Moves::cancel(net::Task done) {
  if (move_context_.ended) return done();
  for (DrainDriver& task : tasks_) {
    if (!task.is_drain() || !is_drained()) task.cancel("called off by `ferry cancel`");
  }
  if (!is_drained()) reopen("ferry cancel");
  on_cancelled_.push_back(std::move(done));
  move_context_.on_change();
}

void Moves::reopen(const std::string& cause, bool unasked) {
  if (!is_open()) move_context_.tree.record(Note{Note::Kind::reopened, cause, unasked});
  move_context_.cordon = Cordon::open;
  witness_.rejoin();
  handover_.undo();
  move_context_.tree.report_now();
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

void Moves::execute(Caller caller, const move::DrainOrder& order) {
  if (order.move_options.dry_run) {
    return tasks_.emplace_back(move_context_, handover_, std::nullopt, order.move_options)
        .add_client(std::make_shared<Client>(Client{.callers = {caller}}));
  }
  const auto known = find_client(order.id);
  if (!known)
    drain(order.move_options, false)
        .add_client(add_client(order.id, order.wait ? caller : Caller()));
  if (!order.wait) return move_context_.tree.when_root_knows(answer_to(caller));
  if (!known) return;
  if (auto& end = known->completion; end && end->failure.empty() && !is_drained())
    end->failure = "it was drained, but has been opened to ranks again";
  known->reconnect(caller);
}

void Moves::drain_unasked(const move::MoveOptions& move_options, DrainDriver::OnEnd on_end) {
  const std::string objection = find_objection(move::DrainOrder{move_options});
  objection.empty() ? drain(move_options, true).add_listener(std::move(on_end)) : on_end(objection);
}

void Moves::try_drain(const move::MoveOptions& dry_run, DrainDriver::OnEnd on_end) {
  const std::string objection = find_objection(move::DrainOrder{dry_run});
  if (!objection.empty()) return on_end(objection);
  tasks_.emplace_back(move_context_, handover_, std::nullopt, dry_run)
      .add_listener(std::move(on_end));
  move_context_.on_change();
}

void Moves::move_unasked(const std::vector<Rank>& ranks, const move::MoveOptions& move_options,
                         DrainDriver::OnEnd on_end) {
  const std::string objection = find_objection(move::MoveOrder{ranks, move_options});
  if (!objection.empty()) return on_end(objection);
  tasks_.emplace_back(move_context_, handover_, ranks, move_options)
      .add_listener(std::move(on_end));
  move_context_.on_change();
}

DrainDriver& Moves::drain(const move::MoveOptions& move_options, bool unasked) {
  cordon();
  auto task = std::ranges::find_if(
      tasks_, [](const DrainDriver& known) { return known.is_drain() && !known.cancelled(); });
  if (task == tasks_.end()) {
    if (!is_drained())
      move_context_.tree.record(Note{Note::Kind::draining, move_options.cause, unasked});
    task = tasks_.emplace(task, move_context_, handover_, std::nullopt, move_options);
  }
  task->amend(move_options);
  move_context_.on_change();
  return *task;
}

void Moves::execute(Caller caller, const move::MoveOrder& order) {
  if (const auto known = find_client(order.id)) return known->reconnect(caller);
  if (order.move_options.only != std::vector{move_context_.context.self}) {
    DrainDriver& task =
        tasks_.emplace_back(move_context_, handover_, order.ranks, order.move_options);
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
