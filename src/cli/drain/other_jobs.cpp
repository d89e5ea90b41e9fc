#include "cli/drain/other_jobs.h"

#include <algorithm>
#include <set>

#include "base/log.h"
#include "base/refusal.h"
#include "base/timeouts/commands.h"
#include "cli/home/outdated_nodes.h"
#include "cli/launch/own_host.h"
#include "cli/moves/dispatch.h"
#include "cli/other_release.h"
#include "cli/status/inquiry.h"
#include "protocol/ledger/holds.h"

namespace ferry::cli {
namespace {

using protocol::ledger::Holder;

struct SharedNode {
  NodeId own = 0;
  const Contact* job = nullptr;
  NodeId theirs = 0;
  bool is_silent = false;
  bool has_agent = true;
};

// Nodes on the loopback interface differ only in their names.
bool is_same_node(const protocol::NodeSpec& one, const protocol::NodeSpec& other) {
  const std::string& ip = one.address.ip_at_launch;
  if (ip.empty() || ip != other.address.ip_at_launch)
    return one.name == other.name && one.address.host == other.address.host;
  return one.name == other.name || !is_loopback_ip(ip);
}

// A contact file may outlast its job, so the node may have no agent of it. One
// that is silent may only be slow.
std::vector<SharedNode> find_shared_nodes(const Contact& own, std::span<const NodeId> nodes,
                                          std::span<const Contact> jobs, Instant limit) {
  net::Loop loop;
  std::vector<SharedNode> served;
  std::vector<net::Pending> calls;
  std::size_t answers = 0;
  const auto call = [&](const SharedNode& shared) {
    const auto hear = [&, shared](const Result<Reached>& reached) {
      const int absence = reached ? 0 : reached.error().error_number;
      const bool has_agent = reached || absence == ETIMEDOUT || absence == EPROTONOSUPPORT;
      if (has_agent || failed_as(reached, ErrorKind::port_closed) ||
          failed_as(reached, ErrorKind::job_not_served))
        served.push_back({shared.own, shared.job, shared.theirs, !reached, has_agent});
      if (++answers == calls.size()) loop.stop();
    };
    calls.push_back(reach_agent(loop, *shared.job, {shared.theirs}, hear, limit));
  };
  for (const Contact& job : jobs) {
    if (job.credentials.job == own.credentials.job) continue;
    for (const NodeId theirs : job.all_nodes()) {
      for (const NodeId node : nodes) {
        if (is_same_node(own.nodes[node], job.nodes[theirs])) call({node, &job, theirs});
      }
    }
  }
  if (!calls.empty()) loop.run();
  return served;
}

// The files of a job that has lost power may stay for as long as one of its nodes is off.
// All are asked at once, so that a silent one does not use up the others' time.
std::vector<const Contact*> those_that_answer(const std::vector<const Contact*>& jobs,
                                              Instant limit) {
  net::Loop loop;
  std::vector<const Contact*> answering;
  std::vector<net::Pending> calls;
  std::size_t waiting = jobs.size();
  for (const Contact* job : jobs) {
    const auto hear = [&, job](const Result<Reached>& reached) {
      if (reached) answering.push_back(job);
      if (--waiting == 0) loop.stop();
    };
    calls.push_back(reach_agent(loop, *job, job->all_nodes(), hear, limit));
  }
  if (waiting > 0) loop.run();
  return answering;
}

// No report says on which node such a rank has left its files.
bool has_exited_rank(const move::ClusterView& view) {
  return std::ranges::any_of(view.nodes, [](const protocol::NodeView& node) {
    return std::ranges::any_of(node.report.ranks, &protocol::RankSpan::exited);
  });
}

bool is_open_spare(const move::ClusterView& view, NodeId node) {
  const protocol::NodeSummary& report = view.nodes[node].report;
  return report.cordon == protocol::Cordon::open && report.ranks.empty() && report.moves.empty() &&
         !has_exited_rank(view);
}

// Whether the node was such a spare, and is drained now. A roll also holds one that was drained
// before, since that hold would end with the first reboot.
Result<bool> drain_if_spare(const SharedNode& shared, const Contact& own, bool for_roll,
                            Instant limit) {
  const Contact job = FERRY_TRY(with_key(*shared.job, limit));
  if (FERRY_TRY(fetch_spec(job, limit)).agents.launcher == protocol::Launcher::stand_in)
    return false;
  const move::ClusterView view = FERRY_TRY(fetch_cluster_view(job, limit));
  const bool is_drained = view.nodes[shared.theirs].report.cordon == protocol::Cordon::drained;
  if (!is_open_spare(view, shared.theirs) && !(for_roll && is_drained)) return false;
  const move::HoldOrder order{{for_roll ? Holder::other_roll : Holder::user},
                              {{.cause = "ferry drain of job " + own.name}}};
  return FERRY_TRY(dispatch(job, {{shared.theirs, order}}, limit).at(shared.theirs))
      .failure.empty();
}

struct HeldNode {
  Contact job;
  NodeId node = 0;
  protocol::tree::Overview overview;
  protocol::ledger::Ledger ledger;
};

Result<HeldNode> read_holds(const Contact& contact, NodeId node) {
  HeldNode held{FERRY_TRY(with_key(contact)), node, {}, protocol::ledger::Ledger()};
  held.overview = FERRY_TRY(inquire(held.job));
  held.ledger.merge(held.overview.ledger_entries);
  return held;
}

void say_it_stays_closed(const Contact& job, NodeId node, const Error& error) {
  say("{0} may need `ferry undrain --job {1} {0}`: {2}", job.nodes[node].name, job.name,
      error.message);
}

// It goes to the ledger if the node has no agent of that job yet.
Result<> lift_rolls_hold(const HeldNode& held) {
  const auto& [job, node, overview, ledger] = held;
  if (!ledger.is_held(node, Holder::other_roll)) return {};
  const move::ReleaseOrder release{{{Holder::other_roll}}};
  const auto answer =
      dispatch(job, {{node, release}}, Clock::now() + timeouts::status_any).at(node);
  if (answer && answer->failure.empty()) return {};
  const protocol::LaunchRequest request = protocol::WriteLedger{
      lifted(set_from_outside(ledger, node, job.nodes[node].generation(), {Holder::other_roll}))};
  FERRY_TRY(ask_in_touch(job, overview, net::Topic::launch, encode(request)));
  return {};
}

Result<std::string> why_other_release_needs(const Contact& job, NodeId node, Instant limit) {
  const std::string reason = job.nodes[node].why_it_must_stay_on();
  if (!reason.empty()) return fmt::format("job {} needs it: {}", job.name, reason);
  if (FERRY_TRY(is_drained_in_other_release(job, node, limit))) return "";
  return fmt::format("job {0} has an agent there; drain it with --job {0} too", job.name);
}

// Empty if the job can do without the node.
Result<std::string> why_it_needs(const SharedNode& shared, Instant limit, bool is_dry_run) {
  if (is_of_other_release(*shared.job))
    return why_other_release_needs(*shared.job, shared.theirs, limit);
  const Contact job = FERRY_TRY(with_key(*shared.job, limit));
  if (FERRY_TRY(fetch_spec(job, limit)).agents.launcher == protocol::Launcher::stand_in) return "";
  const std::string reason = job.nodes[shared.theirs].why_it_must_stay_on();
  if (!reason.empty()) return fmt::format("job {} needs it: {}", job.name, reason);
  if (shared.is_silent) limit = std::min(limit, Clock::now() + timeouts::agent_ping);
  const move::ClusterView view = FERRY_TRY(fetch_cluster_view(job, limit));
  const protocol::NodeSummary& report = view.nodes[shared.theirs].report;
  if (report.cordon == protocol::Cordon::drained) return "";
  if (is_open_spare(view, shared.theirs))
    return is_dry_run
               ? ""
               : fmt::format("job {0} may send ranks there; drain it with --job {0} too", job.name);
  if (report.ranks.empty() && report.moves.empty())
    return fmt::format("job {0} may have files there; drain it with --job {0} too", job.name);
  return fmt::format("job {0} has ranks there; drain it with --job {0} too", job.name);
}

// Whether the job would bring back a node that has no agent now, and open it.
Result<bool> would_return(const SharedNode& shared, const Contact& own, Instant limit) {
  const Contact job = FERRY_TRY(with_key(*shared.job, limit));
  if (!FERRY_TRY(fetch_spec(job, limit)).rejoin_config.automatic) return false;
  const std::uint64_t boot =
      FERRY_TRY(fetch_cluster_view(own, limit)).nodes[shared.own].report.boot;
  protocol::ledger::Ledger ledger;
  ledger.merge(FERRY_TRY(inquire(job)).ledger_entries);
  return !stays_closed(ledger, shared.theirs, boot);
}

// The jobs may be long over, so they get little time to answer.
std::map<NodeId, std::string> find_returns(const Contact& own, std::span<const SharedNode> absent) {
  std::set<const Contact*> jobs;
  for (const SharedNode& shared : absent) jobs.insert(shared.job);
  const auto live = those_that_answer({jobs.begin(), jobs.end()},
                                      Clock::now() + timeouts::abort_after_timeout / 2);
  std::map<NodeId, std::string> needs;
  for (const SharedNode& shared : absent) {
    if (std::ranges::count(live, shared.job) > 0 &&
        would_return(shared, own, Clock::now() + timeouts::status_any).value_or(true))
      needs[shared.own] =
          fmt::format("job {0} may return there; drain it with --job {0} too", shared.job->name);
  }
  return needs;
}

// Such a job cannot be asked, so it counts if anything but this job's agent has its port.
std::optional<std::string> find_older_job_at(const protocol::NodeSpec& own,
                                             std::span<const Contact> jobs, Instant limit) {
  net::Loop loop;
  for (const Contact& job : jobs) {
    for (const protocol::NodeSpec& node : job.nodes) {
      if (!is_same_node(own, node) || node.address.port == own.address.port) continue;
      const Duration timeout = std::min(limit - Clock::now(), timeouts::agent_ping);
      if (await<Fd>(loop,
                    [&](auto done) { return net::connect_to(loop, node.address, timeout, done); }))
        return job.name;
    }
  }
  return std::nullopt;
}

std::map<NodeId, std::string> find_needs_of_older_jobs(const Contact& own,
                                                       std::span<const NodeId> nodes,
                                                       Instant limit) {
  std::vector<Contact> jobs;
  for (const auto& [path, text] : read_older_contact_files()) {
    if (auto job = agent::parse_contact(text)) jobs.push_back(std::move(*job));
  }
  std::map<NodeId, std::string> needs;
  if (jobs.empty()) return needs;
  for (const NodeId node : nodes) {
    if (const auto name = find_older_job_at(own.nodes[node], jobs, limit))
      needs[node] = fmt::format("job {} of an older ferry has an agent there", *name);
  }
  return needs;
}

}  // namespace

std::vector<std::string> drain_spares_of_other_jobs(const Contact& own,
                                                    std::span<const NodeId> nodes, bool for_roll,
                                                    Instant limit) {
  const Instant soon = Clock::now() + timeouts::abort_after_timeout / 2;
  limit = std::clamp(limit, soon + timeouts::abort_after_timeout / 2, soon + timeouts::status_any);
  const std::vector<Contact> jobs = agent::read_contacts();
  std::vector<SharedNode> answering = find_shared_nodes(own, nodes, jobs, soon);
  std::erase_if(answering, [](const SharedNode& shared) { return shared.is_silent; });
  // A machine that must stay on anyway is still of use as a spare.
  std::set<NodeId> needed;
  for (const SharedNode& shared : answering) {
    if (!why_it_needs(shared, limit, true).value_or("").empty()) needed.insert(shared.own);
  }
  std::vector<std::string> lines;
  for (const SharedNode& shared : answering) {
    if (needed.contains(shared.own) ||
        !drain_if_spare(shared, own, for_roll, limit).value_or(false))
      continue;
    lines.push_back(
        fmt::format("{0} was a spare of job {1}, and is drained there too, until {2} or "
                    "`ferry undrain --job {1} {0}`",
                    shared.job->nodes[shared.theirs].name, shared.job->name,
                    for_roll ? "its turn is over" : "its reboot"));
  }
  return lines;
}

void reopen_spares_of_other_jobs(const Contact& own, NodeId node) {
  const std::vector<Contact> jobs = agent::read_contacts();
  const auto is_here = std::bind_front(is_same_node, own.nodes[node]);
  std::vector<const Contact*> sharing;
  for (const Contact& job : jobs) {
    if (job.credentials.job != own.credentials.job && std::ranges::any_of(job.nodes, is_here))
      sharing.push_back(&job);
  }
  std::vector<HeldNode> all;
  for (const Contact* job : those_that_answer(sharing, Clock::now() + timeouts::status_any)) {
    for (const NodeId theirs : job->all_nodes()) {
      if (!is_here(job->nodes[theirs])) continue;
      Result<HeldNode> held = read_holds(*job, theirs);
      held ? all.push_back(std::move(*held)) : say_it_stays_closed(*job, theirs, held.error());
    }
  }
  // The rolls of all other jobs share one hold, which the last of them lifts.
  const auto rolls = [](const HeldNode& held) {
    return held.ledger.is_held(held.node, Holder::roll);
  };
  for (const HeldNode& held : all) {
    if (std::ranges::count_if(all, rolls) > (rolls(held) ? 1 : 0)) continue;
    if (const Result<> lifted = lift_rolls_hold(held); !lifted)
      say_it_stays_closed(held.job, held.node, lifted.error());
  }
}

std::map<NodeId, std::string> find_needs_of_other_jobs(const Contact& own,
                                                       std::span<const NodeId> nodes, Instant limit,
                                                       bool is_dry_run) {
  const Instant now = Clock::now();
  // A silent node of this job may have used up the time.
  limit = std::max(limit, now + timeouts::abort_after_timeout / 2);
  const Instant halfway = now + (limit - now) / 2;  // the rest is for a silent agent's fellows
  const std::vector<Contact> jobs = agent::read_contacts();
  std::map<NodeId, std::string> needs = find_needs_of_older_jobs(own, nodes, halfway);
  std::vector<SharedNode> absent;
  for (const SharedNode& shared : find_shared_nodes(own, nodes, jobs, halfway)) {
    if (!shared.has_agent) {
      absent.push_back(shared);
      continue;
    }
    Result<std::string> reason = why_it_needs(shared, limit, is_dry_run);
    if (!reason && !is_over(*shared.job, limit))
      reason =
          fmt::format("job {} has an agent there: {}", shared.job->name, reason.error().message);
    if (reason && !reason->empty()) needs.emplace(shared.own, *reason);
  }
  needs.merge(find_returns(own, absent));
  for (const NodeId node : nodes) {
    std::string wait =
        find_waiting_store(own.credentials.job, std::bind_front(is_same_node, own.nodes[node]));
    if (!wait.empty()) needs.emplace(node, std::move(wait));
  }
  const auto started_at = [&](const Contact& job, NodeId node) {
    return job.credentials.job != own.credentials.job && !needs.contains(node) &&
           was_launched_at(job.credentials.job, own.nodes[node].address.ip_at_launch);
  };
  std::vector<const Contact*> started_here;
  for (const Contact& job : jobs) {
    if (std::ranges::any_of(nodes, [&](NodeId node) { return started_at(job, node); }))
      started_here.push_back(&job);
  }
  limit = std::max(limit, Clock::now() + timeouts::abort_after_timeout / 2);
  std::vector<const Contact*> live = those_that_answer(started_here, limit);
  std::ranges::copy_if(started_here, std::back_inserter(live), [limit](const Contact* job) {
    return is_served_by_other_release(
        *job, std::max(limit, Clock::now() + timeouts::abort_after_timeout / 2));
  });
  for (const Contact* job : live) {
    for (const NodeId node : nodes) {
      if (started_at(*job, node)) needs[node] = describe_launchers_need(job->name);
    }
  }
  return needs;
}

std::vector<std::string> list_duties_by_address(const Contact& own, std::span<const NodeId> nodes) {
  std::vector<std::string> duties;
  for (const Contact& job : agent::read_contacts()) {
    for (const protocol::NodeSpec& theirs : job.nodes) {
      if (std::ranges::any_of(nodes,
                              [&](NodeId node) { return is_same_node(own.nodes[node], theirs); }))
        duties.push_back(agent::duty_of_node(job.name, theirs.name));
    }
  }
  return duties;
}

}  // namespace ferry::cli
