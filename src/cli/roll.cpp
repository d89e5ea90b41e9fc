// ferry roll: drains each node in turn, runs a command for it, and waits until it has returned.
#include <unistd.h>

#include "base/hostlist.h"
#include "base/json.h"
#include "base/random.h"
#include "base/text.h"
#include "base/timeouts/rejoin.h"
#include "cli/launch/own_host.h"
#include "cli/moves/interrupt_notice.h"
#include "cli/moves/options.h"
#include "cli/roll/roll_driver.h"
#include "cli/roll/turn_process.h"
#include "cli/seconds.h"
#include "cli/subcommands.h"
#include "image/wire.h"

namespace ferry::cli {
namespace {

namespace roll = protocol::roll;
using Words = std::vector<std::string>;

struct RollArguments : MoveArguments {
  std::string command;
  std::string name;
  std::optional<std::uint32_t> at_once;
  std::optional<double> grace_seconds;
  bool must_reboot = false;
  bool may_stay_up = false;
  bool stay_on = false;
  Words except;
  Words done;
  Words again;
  std::string turn;
};

Result<> check_usage(const RollArguments& options) {
  if (options.command.empty()) return fail("give the command for each node with --exec");
  if (options.at_once == 0U) return fail("--at-once takes 1 or more, not 0");
  if (options.must_reboot == options.may_stay_up && options.turn.empty()) {
    return fail(
        "give either --reboot, if each node reboots after its command, or --no-reboot, if no "
        "reboot can begin later than the grace");
  }
  if (options.must_reboot && (options.grace_seconds || options.stay_on))
    return fail("--reboot waits for each node's reboot, so it takes no --grace or --stay-on");
  if (options.grace_seconds.value_or(0) != 0)
    FERRY_TRY(checked_seconds("--grace", *options.grace_seconds));
  FERRY_TRY(options.move_options(""));
  return {};
}

Words drain_options(const RollArguments& options) {
  Words words = {"--reason=ferry roll", "--method=" + options.method};
  if (options.bandwidth) words.push_back("--bandwidth=" + *options.bandwidth);
  if (options.oversubscribe) words.emplace_back("--oversubscribe");
  if (options.stay_on) words.emplace_back("--stay-on");
  for (const std::string& losses : options.accept) words.push_back("--accept=" + losses);
  return words;
}

// The command may replace the nodes that it is given, and must be repeatable all the same.
Result<std::vector<NodeId>> find_places(const Contact& contact, const Words& words) {
  Words names;
  for (const std::string& word : words) {
    const Words listed = FERRY_TRY(expand_hostlist(word));
    if (listed.empty()) names.push_back(word);
    for (const std::string& name : listed) {
      const auto node = protocol::find_node_or_successor(contact.nodes, name);
      names.push_back(node ? contact.nodes[*node].name : name);
    }
  }
  return find_nodes(contact, names);
}

// This host goes last, since its reboot ends the command.
Result<std::vector<NodeId>> order_all_nodes(JobLink& job) {
  const std::vector<NodeId> own = nodes_on_this_host(job.contact().nodes);
  const std::set<NodeId> last(own.begin(), own.end());
  std::vector<NodeId> order = roll::order_all_nodes(FERRY_TRY(job.await_view()).nodes, last);
  std::erase_if(order, [&](NodeId node) { return job.contact().nodes[node].is_vacant(); });
  return order;
}

Result<roll::Settings> plan(const RollArguments& options, const Contact& contact,
                            protocol::Launcher launcher, std::vector<NodeId> all_nodes) {
  roll::Settings settings{
      .roll = image::digest_of(as_bytes(options.name.empty() ? options.command : options.name)),
      .random = static_cast<std::uint32_t>(random_number()),
      .nodes = std::move(all_nodes),
      .at_once = options.at_once,
      .grace = launcher == protocol::Launcher::stand_in ? timeouts::default_roll_grace_of_stand_in
                                                        : timeouts::default_roll_grace,
      .timeout = options.timeout_seconds ? from_seconds(*options.timeout_seconds)
                                         : timeouts::default_roll_return};
  if (options.grace_seconds) settings.grace = from_seconds(*options.grace_seconds);
  settings.timeout = std::max(settings.timeout, options.must_reboot ? 0s : *settings.grace);
  if (options.must_reboot) settings.grace.reset();
  settings.adopts_drains = !options.operands.empty();
  if (!options.operands.empty()) settings.nodes = FERRY_TRY(find_places(contact, options.operands));
  for (const NodeId node : FERRY_TRY(find_places(contact, options.except)))
    std::erase(settings.nodes, node);
  for (const NodeId node : FERRY_TRY(find_places(contact, options.done)))
    settings.succeeded.insert(node);
  for (const NodeId node : FERRY_TRY(find_places(contact, options.again))) {
    if (settings.succeeded.contains(node))
      return fail("--done and --again both name {}", contact.nodes[node].name);
    settings.to_repeat.insert(node);
  }
  return settings;
}

struct Outcome {
  Words failures;
  Words done;
  Words left;
  bool has_done_any = false;  // in this run
};

int print(const Outcome& outcome, const RollArguments& options, Instant began) {
  std::string text;
  if (options.json) {
    text = to_line({{"ok", outcome.failures.empty()},
                    {"seconds", to_seconds(Clock::now() - began)},
                    {"error", fmt::format("{}", fmt::join(outcome.failures, "; "))},
                    {"done", outcome.done},
                    {"left", outcome.left}});
  } else if (outcome.failures.empty()) {
    text = fmt::format("the roll is complete: {}\n", compress_hostlist(outcome.done));
  }
  std::ignore = write_all(STDOUT_FILENO, as_bytes(text));
  for (const std::string& failure : outcome.failures) say("{}", failure);
  if (!outcome.left.empty())
    say("the roll has stopped, and is not done with {}", compress_hostlist(outcome.left));
  if (outcome.failures.empty() && !outcome.has_done_any)
    say("this command has run for each of these nodes before; to run it again, give the roll a new "
        "--name");
  return outcome.failures.empty() ? 0 : exit_failure;
}

// The other nodes still have their turns.
void leave_out_needed_nodes(const Contact& contact, std::vector<NodeId>& nodes, Outcome& outcome) {
  std::map<std::string, Words> names_by_need;
  std::erase_if(nodes, [&](NodeId node) {
    const std::string need = contact.nodes[node].why_it_must_stay_on();
    if (!need.empty())
      names_by_need[need].push_back(outcome.left.emplace_back(contact.nodes[node].name));
    return !need.empty();
  });
  for (const auto& [need, names] : names_by_need) {
    outcome.failures.push_back(
        fmt::format("{0} must stay on: {1}; give --stay-on if the command reboots nothing, or else "
                    "--except {0}",
                    compress_hostlist(names), need));
    if (!nodes.empty()) say("leaving out {}, which must stay on", compress_hostlist(names));
  }
}

Outcome roll_nodes(JobLink& job, roll::Settings settings, const RollArguments& options) {
  Outcome outcome;
  if (!options.stay_on) leave_out_needed_nodes(job.contact(), settings.nodes, outcome);
  explain_interrupts_by("drains and commands that have begun go on; repeat this command to resume");
  RollDriver driver(
      job, settings,
      {options.command, drain_options(options), options.json ? STDERR_FILENO : STDOUT_FILENO});
  std::ranges::move(driver.run(), std::back_inserter(outcome.failures));
  for (const NodeId node : settings.nodes)
    (driver.is_done(node) ? outcome.done : outcome.left).push_back(job.name_of(node));
  outcome.has_done_any = driver.has_done_any();
  return outcome;
}

// Somebody may have drained a node for a fault, and not want the command to run there.
Result<> check_none_is_closed(JobLink& job, const roll::Settings& settings) {
  const roll::View view = FERRY_TRY(job.await_view());
  Words names;
  for (const NodeId node : settings.nodes) {
    const protocol::ledger::RollStep step = view.ledger.roll_step(node);
    const bool has_had_turn = step.phase == protocol::ledger::RollStep::Phase::returned
                                  ? view.ledger.has_rolled(node, settings.roll)
                                  : step.term != 0 && step.roll == settings.roll;
    if (view.nodes[node].report.cordon != protocol::Cordon::open && !has_had_turn &&
        !view.ledger.is_held(node, protocol::ledger::Holder::roll))
      names.push_back(job.name_of(node));
  }
  if (names.empty()) return {};
  return fail(
      "{0} has been drained; give --except {0}, or name the nodes to roll, which then take ranks "
      "again",
      compress_hostlist(names));
}

Result<int> run_turn(JobLink& job, const RollArguments& options) {
  const auto term = parse_number<protocol::ledger::Term>(options.turn, 16);
  if (!term || options.operands.size() != 1)
    return give_up(exit_bad_usage, {"--turn is for `ferry roll` itself; drop it"});
  const NodeId node = FERRY_TRY(find_one_node(job.contact(), options.operands.front()));
  FERRY_TRY(take_turn(job, *term, node, options.command));
  return 0;
}

Result<int> run(const RollArguments& options, Instant began) {
  JobLink job(FERRY_TRY(find_job(options.job)));
  if (!options.turn.empty()) return run_turn(job, options);
  const protocol::JobSpec spec = FERRY_TRY(fetch_spec(job.contact()));
  if (spec.native) return fail("the job was started with --native, so its ranks cannot move");
  const std::vector<NodeId> all_nodes = FERRY_TRY(order_all_nodes(job));
  const Result<roll::Settings> settings =
      plan(options, job.contact(), spec.agents.launcher, all_nodes);
  if (!settings) return give_up(exit_bad_usage, settings.error());
  if (settings->nodes.empty()) return give_up(exit_bad_usage, {"--except leaves no node"});
  if (options.operands.empty()) FERRY_TRY(check_none_is_closed(job, *settings));
  return print(roll_nodes(job, *settings, options), options, began);
}

void declare_waits(Syntax& syntax, RollArguments& options) {
  // One of these two is needed, since a reboot that is yet to begin leaves no trace. See
  // journal/bugs/reboot-after-the-grace.md.
  syntax.flag("--reboot", options.must_reboot, "A node is back only after a reboot, however late");
  syntax.flag("--no-reboot", options.may_stay_up,
              "A node that stays up through the grace is back, since no reboot will follow");
  syntax.option("--grace", "SECONDS", options.grace_seconds,
                "With --no-reboot: how long a node stays drained after its command (default 30)");
  syntax.option("--timeout", "SECONDS", options.timeout_seconds,
                "Stop if a node is not back this long after its command (default 1800)");
}

void declare_drains(Syntax& syntax, RollArguments& options) {
  syntax.option("--bandwidth", "RATE", options.bandwidth, "As for 'ferry drain'");
  syntax.option("--method", "NAME", options.method, "As for 'ferry drain'");
  // These two are off for the reasons that moves/options.cpp gives.
  syntax.option("--accept", "LOSS,...", options.accept, "As for 'ferry drain'");
  syntax.flag("--oversubscribe", options.oversubscribe, "As for 'ferry drain'");
  // Includes the nodes that the job needs; no gain in speed. Off, since their reboot would end the
  // job. Turn it on for a command that reboots nothing. See journal/roll.md.
  syntax.flag("--stay-on", options.stay_on,
              "The nodes will keep their power, so include those that the job needs");
}

}  // namespace

Action declare_roll(Syntax& syntax) {
  const auto options = std::make_shared<RollArguments>();
  syntax.operands("NODE", options->operands, Syntax::Need::optional,
                  "The nodes, in the order of their turns (default all, the empty ones first)");
  syntax.option("--exec", "COMMAND", options->command,
                "The shell command to run on this host for each drained node, with $FERRY_NODE");
  syntax.option("--at-once", "N", options->at_once,
                "How many nodes may be away (default as many as there are spares, or 1)");
  syntax.option("--except", "NODE,...", options->except, "Leave these nodes out");
  syntax.option("--name", "NAME", options->name,
                "Nodes that a roll of this name has done are skipped (default the command)");
  declare_waits(syntax, *options);
  syntax.option("--done", "NODE,...", options->done,
                "Their command, whose end nobody has seen, has succeeded");
  syntax.option("--again", "NODE,...", options->again,
                "Their command, whose end nobody has seen, is to run again");
  declare_drains(syntax, *options);
  syntax.option("--turn", "TERM", options->turn, "For 'ferry roll' itself: run one node's command");
  options->declare_basics(syntax);
  return [options]() -> Result<int> {
    if (const Result<> usage = check_usage(*options); !usage)
      return reject_usage(options->job, usage.error());
    const Instant began = Clock::now();
    const Result<int> status = run(*options, began);
    return status ? *status : print({{status.error().message}}, *options, began);
  };
}

}  // namespace ferry::cli
