#include "agent/moves/drain_driver.h"

#include "agent/moves/memory.h"
#include "base/log.h"

namespace ferry::agent {

DrainDriver::DrainDriver(Site& site, HandoverDriver& handover,
                         std::optional<std::vector<Rank>> ranks, const move::Terms& options)
    : site_(site),
      handover_(handover),
      task_(site.context.spec, site.context.self, std::move(ranks), options, Clock::now()),
      timer_(site.context.loop) {
  await_deadline();
}

void DrainDriver::add_client(std::shared_ptr<Client> client) {
  std::erase_if(clients_, [](const auto& old) { return old->is_gone() && !old->can_come_back; });
  clients_.push_back(std::move(client));
}

void DrainDriver::amend(const move::Terms& options) {
  task_.amend(options, Clock::now());
  await_deadline();
}

void DrainDriver::cancel(const std::string& reason) {
  task_.cancel(reason);
  perform_actions();
  site_.on_change();
}

void DrainDriver::on_survey(const move::Survey& survey) {
  task_.on_survey(survey, sample(), Clock::now());
  perform_actions();
  site_.on_change();
}

bool DrainDriver::advance() {
  moves_.remove_if([this](const Outgoing& move) {
    if (!move.finished()) return false;
    task_.on_move_ended(move.outcome(), move.found_child(), site_.context.mesh.heard_at(),
                        Clock::now());
    return true;
  });
  task_.advance(sample(), Clock::now());
  perform_actions();
  return task_.done();
}

void DrainDriver::await_deadline() {
  timer_.at(task_.deadline(), [this] {
    task_.tick(sample(), Clock::now());
    await_deadline();
    perform_actions();
    site_.on_change();
  });
}

drain::NodeState DrainDriver::sample() const {
  drain::NodeState node{.sees_every_rank = site_.tree.sees_every_rank()};
  for (const protocol::RankReport& report : site_.ranks.reports()) {
    if (!report.exited) node.running[report.rank] = report;
  }
  for (const auto& [rank, move] : site_.leaving) {
    const move::Source& source = move->machine();
    node.leaving[rank] = {source.preparing(), source.precopying(),
                          source.prepared() && move->at_rest(), move->has_flushed(),
                          move->precopy_state()};
  }
  node.memory_bytes = [this](Rank rank) {
    return private_memory_bytes(site_.ranks.find(rank)->pid);
  };
  return node;
}

void DrainDriver::perform_actions() {
  for (drain::Action& action : task_.take_actions())
    std::visit([this](auto& kind) { act(kind); }, action);
}

void DrainDriver::act(drain::RequestSurvey) {
  site_.survey([alive = std::weak_ptr(alive_)](const move::Survey& survey) {
    if (const auto self = alive.lock()) (*self)->on_survey(survey);
  });
}

void DrainDriver::act(drain::StartMove& start) {
  start.plan.id = site_.issue_seat();
  start.plan.impatient_until = site_.impatient_until;
  moves_.emplace_back(site_, std::move(start.plan), AcceptedLosses{start.accepted},
                      std::move(start.roster));
}

void DrainDriver::act(drain::SteerMove steer) {
  using enum drain::SteerMove::Kind;
  Outgoing& move = *site_.leaving.at(steer.rank);
  if (steer.kind == keep_waiting) move.keep_waiting();
  if (steer.kind == cut_precopy_short) move.cut_precopy_short();
  if (steer.kind == freeze) move.proceed();
}

void DrainDriver::act(const drain::AbortMove& abort) {
  site_.leaving.at(abort.rank)->abort(abort.reason, move::Remedy::none);
}

void DrainDriver::act(drain::RenewForkGate gate) {
  if (site_.ranks.backlog(gate.rank) == 0)
    site_.ranks.tell(gate.rank, protocol::CloseForkGate{gate.lease});
}

void DrainDriver::act(const drain::ReportProgress& report) {
  move::Progress progress{.waiting_for = report.waiting_for};
  for (const Outgoing& move : moves_) progress.moves.push_back(move.progress());
  for (const auto& client : clients_) client->tell(progress);
}

void DrainDriver::act(drain::AdvanceHandover) {
  std::string waiting_for = handover_.advance(!listeners_.empty());
  task_.on_handover(std::move(waiting_for), sample());
  perform_actions();
}

void DrainDriver::act(const drain::Log& log) {
  if (is_logged(log.level))
    write_log_line(log.level, (is_drain() ? "drain: " : "move: ") + log.line);
}

void DrainDriver::act(const drain::Complete& complete) {
  for (const auto& client : clients_) client->tell(complete.completion);
  if (is_drain() && !complete.summary.empty()) {
    const bool unheard = std::ranges::all_of(clients_, &Client::is_gone);
    site_.tree.record(Note{Note::Kind::drain_failed, complete.summary, unheard});
  }
  for (const OnEnd& on_end : listeners_) on_end(complete.summary);
}

}  // namespace ferry::agent
