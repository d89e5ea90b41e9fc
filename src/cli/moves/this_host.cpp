#include "cli/moves/this_host.h"

#include <unistd.h>

#include <algorithm>

#include "agent/daemon/closed_host.h"
#include "agent/drained_boot.h"
#include "agent/home/store_links.h"
#include "agent/host_duty.h"
#include "base/timeouts/commands.h"
#include "cli/home/outdated_nodes.h"
#include "cli/host/host_orders.h"
#include "cli/launch/launchers.h"
#include "cli/launch/own_host.h"
#include "cli/other_release.h"
#include "image/local/in_time.h"

namespace ferry::cli {
namespace {

Instant soon() {
  return Clock::now() + timeouts::local_agent_answer;
}

Instant limit_for_strangers(const move::DrainOrder& order, Instant limit) {
  if (!order.wait) return std::min(limit, soon());
  if (limit != never) return limit;
  return Clock::now() + order.move_options.deadline.value_or(0s) + timeouts::local_agent_drain;
}

void tell_standing_agents(const agent::HostOrder& order) {
  for (const LocalAgent& agent : find_standing_agents())
    std::ignore = agent::send_host_order(agent.drain_socket, order, {});
}

// `state` is what holds for a node that has carried out the order. Returns whether any job is here.
bool give(const agent::HostOrder& order, std::string_view state, Summary& summary,
          Instant limit = soon(), Instant strangers_limit = soon(),
          std::vector<std::string>* node_duties = nullptr) {
  const auto [packets, failures] = give_to_local_agents(order, limit, strangers_limit);
  for (const auto& [agent, packet] : packets) {
    const auto answer = decode<agent::DrainSocketAnswer>(packet);
    if (!answer) {
      summary.add_failure(describe(agent, answer.error()));
      continue;
    }
    if (node_duties != nullptr)
      node_duties->push_back(agent::duty_of_node(answer->job, answer->node));
    const std::string who = name_in_job(agent, answer->job, answer->node);
    if (!answer->failure.empty()) {
      summary.add_failure(fmt::format("{}: {}", who, escaped(answer->failure)));
    } else if (!answer->caveat.empty() && std::holds_alternative<move::UndrainOrder>(order)) {
      summary.add_opening(who, escaped(answer->caveat));
    } else if (answer->caveat.empty() || !std::holds_alternative<move::DrainOrder>(order)) {
      summary.add_remark(fmt::format("{} {}", who, state));
    } else {
      summary.add_must_stay_on(escaped(answer->node), fmt::format("{} {}", who, state),
                               escaped(answer->caveat));
    }
  }
  for (const std::string& failure : failures) summary.add_failure(failure);
  if (!packets.empty() || !failures.empty()) return true;
  summary.add_remark("no job runs on this host");
  return false;
}

// One of ferry 0.2 has no duty. On a node of its job, that node's agent speaks for it.
std::string find_older_launcher() {
  const auto jobs = image::local::in_time([]() -> Result<std::vector<Contact>> {
    std::vector<Contact> contacts = agent::read_contacts();
    std::erase_if(contacts, [](const Contact& job) {
      return !is_of_other_release(job) || !was_launched_here(job.credentials.job) ||
             !nodes_on_this_host(job.nodes).empty();
    });
    return contacts;
  });
  for (const Contact& job : jobs.value_or(std::vector<Contact>())) {
    if (is_served_by_other_release(job, soon())) return describe_launchers_need(job.name);
  }
  return "";
}

// A launcher has no drain socket, and a node that has answered early may have been opened since.
// In a dry run, `ending` has the duties of the nodes, which the drain would end with their stores.
void add_duties(Summary& summary, const std::string& state,
                const std::vector<std::string>& ending = {}) {
  auto duties = agent::find_host_duties(ending);
  if (!duties) return summary.add_failure(duties.error().message);
  if (duties->empty() && ending.empty() && geteuid() == 0)
    duties = agent::home::find_stores_of_other_users();
  if (duties->empty()) {
    std::string need = find_waiting_store();
    if (need.empty()) need = find_older_launcher();
    if (need.empty()) return;
    duties->push_back({geteuid(), std::move(need)});
  }
  const auto& [user, reason] = duties->front();
  summary.add_must_stay_on(
      own_host_name(), state,
      user == geteuid() ? escaped(reason) : fmt::format("user {}: {}", user, escaped(reason)));
}

}  // namespace

void drain_this_host(const move::DrainOrder& order, Instant limit, Summary& summary) {
  if (order.move_options.dry_run) {
    std::vector<std::string> ending;
    give(order, "can be drained", summary, limit, limit_for_strangers(order, limit), &ending);
    if (order.wait && !summary.has_objection())
      add_duties(summary, "this host can be drained", ending);
    return;
  }
  // These come first, so that no agent joins a job unseen.
  Result<> noted = agent::note_drained_boot(false);
  const Result<> closed = geteuid() == 0 ? agent::close_host() : Result<>();
  tell_standing_agents(order);
  if (!give(order, order.wait ? "is drained" : "is being drained", summary, limit,
            limit_for_strangers(order, limit)))
    noted = agent::note_drained_boot(true);
  if (!noted && !agent::is_host_closed()) summary.add_failure(noted.error().message);
  if (order.wait && !summary.has_objection()) add_duties(summary, "this host has been drained");
  if (!closed) summary.add_remark("new jobs can still start here: " + closed.error().message);
}

void undrain_this_host(Summary& summary) {
  if (geteuid() != 0 && agent::is_host_closed())
    return summary.add_failure(std::string(agent::closed_host_advice));
  if (const Result<> opened = agent::open_host(); !opened && agent::is_host_closed())
    return summary.add_failure(opened.error().message);
  agent::forget_drained_boot();
  tell_standing_agents(move::UndrainOrder{});
  give(move::UndrainOrder{}, "may take ranks", summary);
}

void cancel_on_this_host(Summary& summary) {
  give(move::CancelOrder{}, "sends no more ranks away", summary);
  if (agent::is_host_closed()) summary.add_remark(std::string(agent::closed_host_advice));
}

}  // namespace ferry::cli
