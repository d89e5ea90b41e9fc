// ferry set: changes a setting of a running job.
#include <charconv>

#include "agent/request.h"
#include "agent/tree/wait_notice.h"
#include "base/timeouts/commands.h"
#include "cli/moves/summary.h"
#include "cli/seconds.h"
#include "cli/status/inquiry.h"
#include "cli/subcommands.h"

namespace ferry::cli {
namespace {

namespace tree = protocol::tree;

struct SetArguments {
  std::string job;
  bool json = false;
  std::vector<std::string> operands;
};

Result<Duration> parse_setting(const std::vector<std::string>& words) {
  if (words.size() != 2 || words[0] != "node-timeout")
    return fail("expected 'node-timeout SECONDS', found '{}'", fmt::join(words, " "));
  const std::string_view text = words[1];
  double seconds = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), seconds);
  if (error != std::errc() || end != text.end())
    return fail("node-timeout takes a number of seconds, not '{}'", text);
  return checked_seconds("node-timeout", seconds);
}

// This host may reach nodes that the root cannot. Returns those that have taken the request.
std::set<NodeId> tell_nodes_out_of_touch(const Contact& contact, const tree::Overview& overview,
                                         const protocol::LaunchRequest& request) {
  net::Loop loop;
  std::set<NodeId> told;
  std::vector<net::Pending> calls;
  std::size_t answers = 0;
  std::set<NodeId> hosts;
  for (const tree::RankView& rank : overview.ranks) {
    if (!rank.accounted) hosts.insert(rank.location.node);
  }
  calls.reserve(hosts.size());
  for (const NodeId node : hosts) {
    calls.push_back(
        agent::request(loop, contact.nodes[node].address, contact.credentials, request,
                       timeouts::agent_ping, [&, node](const Result<agent::Response>& answer) {
                         if (answer && std::holds_alternative<protocol::Accepted>(answer->reply))
                           told.insert(node);
                         if (++answers == hosts.size()) loop.stop();
                       }));
  }
  if (!hosts.empty()) loop.run();
  return told;
}

void warn_of_silent_hosts(const Contact& contact, tree::Overview overview,
                          const std::set<NodeId>& told) {
  for (tree::RankView& rank : overview.ranks) rank.accounted |= told.contains(rank.location.node);
  const std::string hosts = agent::name_missing_hosts(contact.nodes, overview);
  if (hosts.empty()) return;
  say("no word reaches {} now; a node that is cut off keeps the old timeout until it is back",
      hosts);
}

// The second inquiry is a roll call, which takes the setting to every node that is in touch. It
// waits for all, since a node that has just been cut off still counts as in touch.
Result<> set_node_timeout(Contact contact, Duration length) {
  const tree::Overview before = FERRY_TRY(inquire(contact));
  if (before.facts.ending) return fail("job {} has ended", contact.name);
  const tree::NodeTimeout setting{before.facts.node_timeout.version + 1, length};
  const protocol::LaunchRequest request = protocol::SetNodeTimeout{setting};
  FERRY_TRY(ask_in_touch(contact, before, net::Topic::launch, encode(request)));
  const Result<tree::Overview> after = inquire_of_everyone(contact);
  // A shorter timeout may end a waiting job at once.
  if (!after && length < before.facts.node_timeout.length && is_over(contact)) return {};
  if (!after) return tl::unexpected(after.error());
  if (after->facts.node_timeout.length != length) {
    return fail("job {} has a node timeout of {:g} s, not {:g}; repeat the command", contact.name,
                to_seconds(after->facts.node_timeout.length), to_seconds(length));
  }
  warn_of_silent_hosts(contact, *after, tell_nodes_out_of_touch(contact, *after, request));
  return {};
}

Result<int> run(const SetArguments& options) {
  const Result<Duration> length = parse_setting(options.operands);
  if (!length) return give_up(exit_bad_usage, length.error());
  Summary summary(options.json);
  const Result<> done = find_job(options.job).and_then([&](const Contact& contact) {
    return set_node_timeout(contact, *length);
  });
  if (!done) return summary.print_failure(done.error());
  summary.add_remark(fmt::format("the node timeout is now {:g} s", to_seconds(*length)));
  return summary.print();
}

}  // namespace

Action declare_set(Syntax& syntax) {
  const auto options = std::make_shared<SetArguments>();
  syntax.operands("SETTING", options->operands, Syntax::Need::required,
                  "node-timeout SECONDS: how long a node with ranks may be silent");
  syntax.job_option(options->job);
  // For scripts; no gain in speed. Off, since people read text. No journal entry.
  syntax.flag("--json", options->json, "Print the result as JSON");
  return [options] { return run(*options); };
}

}  // namespace ferry::cli
