// The record is a log beside that of drained_nodes.h, in which a node's last line counts:
//   NODE PREFIX FILES   a job whose agents ran under the prefix with that digest has left them
//   NODE                a job has left none
#include "cli/launch/left_files.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "base/text.h"
#include "cli/launch/allocation_notes.h"
#include "cli/launch/drained_nodes.h"
#include "image/wire.h"

namespace ferry::cli {
namespace {

constexpr const char* left_files_note = "unemptied";

struct LeftBehind {
  std::string prefix_digest;
  std::string files;
};

std::map<std::string, LeftBehind> read_left_files(const std::string& allocation) {
  std::map<std::string, LeftBehind> record;
  const std::string text = read_allocation_note(allocation, left_files_note);
  for (const std::string_view line : split(text, "\n")) {
    const std::vector<std::string_view> words = split(line, " ");
    if (words.size() == 1) record.erase(std::string(words[0]));
    if (words.size() > 2)
      record[std::string(words[0])] = {std::string(words[1]),
                                       std::string(line.substr(words[2].data() - line.data()))};
  }
  return record;
}

std::string digest_of_prefix(const protocol::AgentOptions& agents) {
  return fmt::format("{:x}",
                     image::digest_of(as_bytes(fmt::to_string(fmt::join(agents.prefix, "\n")))));
}

}  // namespace

// A script that borrows under Slurm has the record of its roles instead.
void note_left_files(const protocol::JobSpec& spec, const std::map<NodeId, std::string>& drained) {
  if (drained.empty() || spec.agents.launcher == protocol::Launcher::stand_in ||
      (spec.agents.launcher == protocol::Launcher::slurm && spec.rejoin_config.borrows))
    return;
  const std::string allocation = drain_record_of(spec.agents);
  const auto record = read_left_files(allocation);
  std::string lines;
  for (auto [node, files] : drained) {
    const std::string& name = spec.nodes.at(node).name;
    if (spec.nodes[node].is_vacant()) continue;
    std::ranges::replace(files, '\n', '?');
    if (!files.empty())
      lines += fmt::format("{} {} {}\n", name, digest_of_prefix(spec.agents), files);
    else if (record.contains(name))
      lines += name + "\n";
  }
  if (lines.empty()) return;
  if (const Result<> noted = append_allocation_note(allocation, left_files_note, lines); !noted)
    say("a later job may start without some local files: {}", noted.error().message);
}

NodeNames nodes_with_left_files(const std::string& allocation) {
  NodeNames names;
  for (const auto& [name, left] : read_left_files(allocation)) names.insert(name);
  return names;
}

// The same container would not show the files on their own node either.
Result<> check_no_files_left(const protocol::JobSpec& spec, const LinePlaces& line) {
  Heirs heirs = line.heirs_of_drained;
  heirs.insert(line.substitutes.begin(), line.substitutes.end());
  if (heirs.empty()) return {};
  const std::string allocation = drain_record_of(spec.agents);
  const auto record = read_left_files(allocation);
  if (record.empty()) return {};
  for (const auto& [place, heir] : heirs) {
    for (const std::string& node : machines_before(allocation, place, heir)) {
      const auto left = record.find(node);
      if (left == record.end() || left->second.prefix_digest == digest_of_prefix(spec.agents))
        continue;
      return fail(
          "local files that an earlier job's container did not show have stayed on {} ({}), and {} "
          "would take its place without them; copy them there or give them up, and remove {}",
          node, left->second.files, heir, path_of_allocation_note(allocation, left_files_note));
    }
  }
  return {};
}

}  // namespace ferry::cli
