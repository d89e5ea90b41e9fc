// ferry stop: ends a job, as SIGTERM to its launcher would.
#include <csignal>
#include <set>
#include <thread>

#include "agent/home/returns_directory.h"
#include "agent/home/store_log.h"
#include "base/timeouts/commands.h"
#include "cli/attach.h"
#include "cli/home/holders_wait.h"
#include "cli/home/launcher_mark.h"
#include "cli/status/inquiry.h"
#include "cli/status/suspension.h"
#include "cli/subcommands.h"
#include "image/local/in_time.h"
#include "image/local/left_stores.h"

namespace ferry::cli {
namespace {

// The others may be off, and would each be waited for.
bool any_agent_in_touch_answers(const Contact& contact, const protocol::tree::Overview& overview) {
  std::vector<NodeId> nodes = contact.all_nodes();
  std::erase_if(nodes, [&](NodeId node) { return !overview.nodes[node].in_touch; });
  net::Loop loop;
  return await<Reached>(loop, [&](auto done) { return reach_agent(loop, contact, nodes, done); })
      .has_value();
}

// A silent node may still run its ranks. One without any may well have been switched off.
Contact hosts_of_ranks(const Contact& contact, const protocol::tree::Overview& overview) {
  std::set<NodeId> nodes;
  for (const protocol::tree::RankView& rank : overview.ranks) {
    if (!rank.exited) nodes.insert(rank.location.node);
  }
  Contact hosts{contact.name, contact.credentials};
  for (const NodeId node : nodes) hosts.nodes.push_back(contact.nodes[node]);
  return hosts;
}

Contact holders_of_stores(const Contact& contact, const protocol::tree::Overview& overview) {
  Contact holders{contact.name, contact.credentials};
  for (NodeId node = 0; node < std::min(overview.nodes.size(), contact.nodes.size()); ++node) {
    const auto& entries = overview.nodes[node].report.store_entries;
    if (std::ranges::count(entries, contact.nodes[node].name, &protocol::home::StoreEntry::holder) >
        0)
      holders.nodes.push_back(contact.nodes[node]);
  }
  return holders;
}

// The launcher brings files to a node that has rebooted only after the job's agents have gone.
// One on another host shows only by its log, which it removes or settles when it has done that.
// The log here may be a killed launcher's, so it counts only beside the holder's own.
bool launcher_brings_files(JobId job, bool was_launcher_here) {
  using namespace agent::home;
  if (was_launcher_here && !has_launcher_here(job)) return false;
  const auto waits = [job, was_launcher_here]() -> Result<bool> {
    if (image::local::is_absent(record_path(job, command_writer, store_log_extension)))
      return false;
    return std::ranges::any_of(FERRY_TRY(read_stores(job)).owed(), [&](const StoreEntry& store) {
      return store.stage != StoreStage::settled &&
             (was_launcher_here ||
              !image::local::is_absent(record_path(job, store.holder, store_log_extension)));
    });
  };
  return image::local::in_time(waits).value_or(false);
}

// One whose disk is full leaves without the output.
bool lacks_launcher(const Contact& contact) {
  const auto overview = inquire(contact);
  return overview && !overview->attended && overview->facts.ending &&
         !overview->facts.ending->was_taken;
}

// A store that only waits for a silent node has given its files their names where it is.
Result<> check_returned(const Contact& contact) {
  const auto stores = image::local::in_time(
      [job = contact.credentials.job] { return agent::home::read_stores(job); });
  for (const protocol::home::StoreEntry& store :
       stores ? stores->owed() : protocol::home::StoreEntries()) {
    if (store.stage != protocol::home::StoreStage::stranded || !store.was_used) continue;
    return fail(
        "job {} has stopped, but the local files of {} could not go home; `ferry recover` says "
        "why, and tries again",
        contact.name, store.first_node);
  }
  return {};
}

Result<int> await_end(const Contact& contact, const protocol::tree::Overview& overview,
                      bool has_other_launcher, bool was_launcher_here) {
  const Instant limit = Clock::now() + timeouts::stop;
  const Instant end_of_patience = Clock::now() + timeouts::launcher_return;
  const Contact hosts = hosts_of_ranks(contact, overview);
  const Contact holders = holders_of_stores(contact, overview);
  while (any_agent_in_touch_answers(contact, overview) || !is_over(hosts)) {
    const bool may_return =
        Clock::now() < end_of_patience && has_launcher_here(contact.credentials.job);
    if (has_other_launcher && !may_return && lacks_launcher(contact)) {
      has_other_launcher = false;
      FERRY_TRY(attach(contact, {}));
    }
    if (Clock::now() > limit) {
      return fail("job {} is stopping, but not all its agents have gone; see `ferry status`",
                  contact.name);
    }
    std::this_thread::sleep_for(timeouts::stop_poll_interval);
  }
  const auto files_are_away = [&] {
    return fail("job {} has stopped, but its local files are not at home yet", contact.name);
  };
  if (has_other_launcher && !was_launcher_here && !await_holders(holders, limit))
    return files_are_away();
  while (has_other_launcher && launcher_brings_files(contact.credentials.job, was_launcher_here)) {
    if (Clock::now() > limit) return files_are_away();
    std::this_thread::sleep_for(timeouts::stop_poll_interval);
  }
  FERRY_TRY(check_returned(contact));
  return 0;
}

Result<int> stop(const std::string& job) {
  const Contact contact = FERRY_TRY(find_job(job));
  const auto overview = FERRY_TRY(inquire(contact));
  const bool was_launcher_here = has_launcher_here(contact.credentials.job);
  const protocol::StopRequest request{{128 + SIGTERM, protocol::reason_of_stop_command}};
  FERRY_TRY(ask_in_touch(contact, overview, net::Topic::stop, encode(request)));
  // The agents stay until somebody has taken the output, which a suspended launcher cannot.
  const bool has_other_launcher =
      (overview.attended || was_launcher_here) && !is_suspended(overview.facts);
  if (!has_other_launcher) FERRY_TRY(attach(contact, {}));
  return await_end(contact, overview, has_other_launcher, was_launcher_here);
}

}  // namespace

Action declare_stop(Syntax& syntax) {
  const auto job = std::make_shared<std::string>();
  syntax.job_option(*job);
  return [job] { return stop(*job); };
}

}  // namespace ferry::cli
