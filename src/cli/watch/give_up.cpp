#include "cli/watch/give_up.h"

#include "agent/contact.h"
#include "base/installation.h"
#include "base/json.h"
#include "base/log.h"
#include "base/text.h"
#include "base/timeouts/rejoin.h"
#include "cli/rejoin/role_files.h"
#include "protocol/borrow/roles.h"

namespace ferry::cli {

using protocol::Launcher;

void GiveUp::on_view(std::span<const protocol::NodeView> views) {
  for (NodeId node = 0; node < views.size(); ++node) {
    if (const Duration began = views[node].report.disk_copy.began; began != Duration())
      copied_at_[node] = began;
    if (views[node].in_touch && views[node].report.running() > 0)
      undoubted_.insert(spec_.nodes[node].name);
  }
}

// Stand-in nodes are all on this machine.
void GiveUp::examine(const std::vector<NodeId>& nodes, std::function<void(Verdict)> done) {
  if (spec_.agents.launcher == Launcher::stand_in) return done({nodes});
  const auto examination = examinations_.insert(
      examinations_.end(), {nodes, std::move(done), std::make_unique<net::Timer>(loop_)});
  if (spec_.agents.launcher == Launcher::slurm)
    examination->locks = std::make_shared<RoleLocks>(spec_.agents.allocation);
  await_turn(examination);
}

void GiveUp::await_turn(Place examination) {
  RoleLocks::Roles roles;
  Programs::Arguments arguments = {own_executable(), "watch", "--job",
                                   agent::format_job_id(spec_.id)};
  for (const NodeId node : examination->nodes) {
    roles.insert(role_of(spec_.nodes[node]));
    arguments.push_back(
        fmt::format("--examine={},{}", spec_.nodes[node].name, copied_at_[node] / 1ns));
    if (!undoubted_.contains(spec_.nodes[node].name)) arguments.back() += doubt_mark;
  }
  if (examination->locks && !examination->locks->try_to_take(roles))
    return examination->timer->after(timeouts::rejoin_poll_interval,
                                     [=, this] { await_turn(examination); });
  examination->timer->after(timeouts::examine_machines,
                            [=, this] { end(examination, fail("its examination has timed out")); });
  examination->program =
      scheduler::output_of(arguments)(loop_, [=, this](const Result<std::string>& output) {
        examination->timer->after(0s, [=, this] { end(examination, output); });
      });
}

// The findings are the last line, and have an empty reason for each machine that may go.
void GiveUp::end(Place examination, const Result<std::string>& output) {
  if (!output) log_warning("borrow: {}", output.error().message);
  const std::string text = output.value_or("");
  const std::vector<std::string_view> lines = split(text, "\n");
  const Json findings = Json::parse(lines.empty() ? "" : lines.back(), nullptr, false);
  Verdict verdict{.turn = examination->locks};
  for (const NodeId node : examination->nodes) {
    const auto finding = findings.find(spec_.nodes[node].name);
    if (finding == findings.end()) {
      verdict.kept[node] = "";
    } else if (const auto reason = finding->at("reason").get<std::string>(); !reason.empty()) {
      if (finding->at("has_files")) undoubted_.erase(spec_.nodes[node].name);
      verdict.kept[node] = reason;
    } else {
      verdict.free.push_back(node);
    }
  }
  const auto done = std::move(examination->done);
  examinations_.erase(examination);
  done(std::move(verdict));
}

Result<> record_departure(const protocol::JobSpec& spec, NodeId node) {
  if (spec.agents.launcher != Launcher::slurm || !spec.rejoin_config.borrows) return {};
  const protocol::NodeSpec& machine = spec.nodes[node];
  return update_role_record(
      spec.agents.allocation, {machine.role},
      [&](const auto&, const auto& role) { return role.on_departure(holder_on(spec, machine)); });
}

// A node that has been handed back keeps its place for a while, but is no successor.
void record_successor(protocol::JobSpec spec, const std::string& role_name,
                      std::optional<NodeId> leaving) {
  if (spec.agents.launcher != Launcher::slurm) return;
  const Result<RoleRecord> record = read_role_record(spec.agents.allocation);
  if (!record) return say("{}", record.error().message);
  for (protocol::NodeSpec& node : spec.nodes) {
    if (node.role == role_name && node.allocation.empty() &&
        record->last_role_of(node.name) == role_name)
      node.vacate();
  }
  const std::optional<NodeId> home = protocol::borrow::home_of(spec, role_name, leaving);
  if (!home) return;
  const protocol::NodeSpec& machine = spec.nodes[*home];
  const Result<> recorded = update_role_record(
      spec.agents.allocation, {machine.role},
      [&](const auto&, const auto& role) { return role.on_join(holder_on(spec, machine)); });
  if (!recorded) say("{}", recorded.error().message);
}

}  // namespace ferry::cli
