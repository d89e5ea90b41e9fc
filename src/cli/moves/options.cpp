#include "cli/moves/options.h"

#include "base/hostlist.h"
#include "base/loss.h"
#include "base/text.h"
#include "base/timeouts/commands.h"
#include "cli/seconds.h"
#include "cli/units.h"
#include "protocol/history/event_history.h"

namespace ferry::cli {

Result<move::Method> parse_method(const std::string& name) {
  const auto found = std::ranges::find(move::method_names, name);
  if (found != move::method_names.end())
    return static_cast<move::Method>(found - move::method_names.begin());
  return fail("--method is '{}'; write one of {}", name, fmt::join(move::method_names, ", "));
}

void MoveArguments::declare_basics(Syntax& syntax) {
  syntax.job_option(job);
  // A stable form for scripts; no gain in speed. Off, since people read the text. No journal entry.
  syntax.flag("--json", json, "Print the result as JSON");
}

// Needs no key and no job's name; no gain in speed. Off, since it acts on every job of the host.
// Turn it on in a node's own shutdown or health script. See journal/other-users.md.
void MoveArguments::declare_here(Syntax& syntax) {
  syntax.flag("--here", here,
              "Act on this host in every job that runs on it; for root, in those of all users");
}

void MoveArguments::declare_holder(Syntax& syntax) {
  syntax.option("--holder", "WHO", holder, "For 'ferry watch' and 'ferry roll': act in their name");
}

Result<protocol::ledger::Party> MoveArguments::party() const {
  using protocol::ledger::Holder;
  using protocol::ledger::Party;
  constexpr std::string_view roll = "roll:";
  if (holder.empty()) return Party{Holder::user};
  if (holder == "slurm") return Party{Holder::scheduler};
  if (holder.starts_with(roll)) {
    if (const auto term = parse_number<protocol::ledger::Term>(holder.substr(roll.size()), 16))
      return Party{Holder::roll, *term};
  }
  return fail("--holder is for `ferry watch` and `ferry roll` themselves; drop it");
}

Result<> MoveArguments::check_here() const {
  if (here && !holder.empty()) return fail("--here takes no --holder");
  if (!here || (operands.empty() && job.empty() && to.empty())) return {};
  return fail("--here is for every job on this host, so it takes no NODE, --job or --to");
}

void MoveArguments::declare_move_options(Syntax& syntax) {
  // Bounds the wait; no gain in speed. Off, since a slow copy that makes progress should finish.
  // Give it if the node goes down at a known time. See journal/hung-file-systems.md.
  syntax.option("--timeout", "SECONDS", timeout_seconds,
                "Give up after this long; ranks that have not moved by then run on where they are");
  // Leaves room on the link for others; that gain was not measured. Off, since a slower copy
  // freezes the rank for longer. Give it on a link that others need. No journal entry of its own;
  // journal/state-copy.md has the times of copies.
  syntax.option("--bandwidth", "RATE", bandwidth,
                "Cap all that leaves one node, as in 1250MB/s or 10Gbit/s");
  syntax.option(
      "--method", "NAME", method,
      "auto, stop-and-copy, pre-copy, replay or waves; auto chooses from what it measures");
  // Shows refusals ahead of need; no gain in speed. Off, since it moves nothing. Turn it on before
  // planned maintenance. See journal/obstacles.md.
  syntax.flag("--dry-run", dry_run, "Make every check and say what would move where");
  // Empties a node although the others have too few free slots. Off, since ranks that share a core
  // slow the whole job. Turn it on if that is better than staying. A deadline turns it on. See
  // journal/storms.md.
  syntax.flag("--oversubscribe", oversubscribe,
              "Let nodes take more ranks than they have slots, if no other has room");
  // Lets a refused move go on; no gain in speed. Off, since the loss can change the result. Name
  // one if the program is known not to depend on it. See journal/new-refusals.md.
  syntax.option("--accept", "LOSS,...", accept,
                "Move ranks although they would lose this; a refusal gives the name");
  declare_directory_options(syntax, directories);
  syntax.option("--reason", "TEXT", reason, "Why, for whoever reads `ferry history`");
}

Result<move::MoveOptions> MoveArguments::move_options(std::string cause) const {
  if (!reason.empty())
    cause += ": " + reason.substr(0, protocol::history::EventHistory::text_bytes_max);
  move::MoveOptions move_options{
      .dry_run = dry_run, .cause = std::move(cause), .pins = !to.empty()};
  move_options.oversubscribe = oversubscribe;
  move_options.accepted = FERRY_TRY(AcceptedLosses::parse(accept)).names;
  move_options.declared = FERRY_TRY(checked_directories(directories));
  move_options.method = FERRY_TRY(parse_method(method));
  if (bandwidth) move_options.bytes_per_second = FERRY_TRY(parse_bandwidth(*bandwidth));
  if (timeout_seconds)
    move_options.timeout = FERRY_TRY(checked_seconds("--timeout", *timeout_seconds));
  return move_options;
}

Instant MoveArguments::limit() const {
  if (!timeout_seconds) return never;
  return Clock::now() + from_seconds(*timeout_seconds) + timeouts::abort_after_timeout;
}

Result<std::vector<NodeId>> find_nodes(const Contact& contact, std::span<const std::string> words) {
  std::vector<std::string> known;
  known.reserve(contact.nodes.size());
  for (const protocol::NodeSpec& node : contact.nodes) known.push_back(node.name);
  std::vector<NodeId> nodes;
  for (const std::string& word : words) {
    const auto names = FERRY_TRY(expand_hostlist(word));
    if (names.empty()) return fail("'{}' names no node", word);
    for (const std::string& name : names) {
      const std::optional<NodeId> node = contact.find_node(name);
      if (const auto place = protocol::find_node_or_successor(contact.nodes, name);
          place && !node) {
        if (contact.nodes[*place].is_vacant())
          return fail("{} has left job {}", name, contact.name);
        return fail("{} has left job {}, and {} has taken its place", name, contact.name,
                    contact.nodes[*place].name);
      }
      if (!node) {
        return fail("job {} has no node {}; its nodes are {}", contact.name, name,
                    compress_hostlist(known));
      }
      if (std::ranges::count(nodes, *node) == 0) nodes.push_back(*node);
    }
  }
  return nodes;
}

Result<NodeId> find_one_node(const Contact& contact, const std::string& word) {
  const std::vector<NodeId> nodes = FERRY_TRY(find_nodes(contact, {&word, 1}));
  if (nodes.size() == 1) return nodes.front();
  return fail("'{}' names {} nodes; name one", word, nodes.size());
}

}  // namespace ferry::cli
