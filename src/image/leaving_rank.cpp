#include "image/leaving_rank.h"

#include <ranges>

#include "base/refusal.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

template <class Ask>
Result<Claim> first_claim(std::span<const std::unique_ptr<SourcePart>> parts, const Ask& ask) {
  for (std::size_t i = 0; i < parts.size(); ++i) {
    Result<Claim> claim = ask(*parts[i]);
    if (claim && claim->kind == Claim::Kind::none) continue;
    if (claim) claim->section.part = state_parts().at(i).name;
    return claim;
  }
  return {};
}

}  // namespace

LeavingRank::LeavingRank(Process::State& rank, std::shared_ptr<const LocalFiles> local)
    : process(rank), local_files(std::move(local)) {
  for (const StatePart& part : state_parts()) parts.push_back(part.at_source(*this));
}

// A status may run beside a move, whose record of replaced files it must leave alone.
Result<Inspection> LeavingRank::inspect_once(const TreeMembers& members,
                                             InspectionRequest request) {
  const TreeMembers live = live_members(members);
  std::set<Inode>& replacements =
      request.purpose <= Purpose::status ? status_replacements_ : process.replacements;
  Inspection found{std::move(request), members,
                   FileTable(live.front().host_pid, process.identity->scratch_path, replacements)};
  for (const TreeMember& member : live) found.processes.push_back({member});
  for (const auto& part : std::views::reverse(parts))
    FERRY_TRY(on_side(Side::source, part->inspect(found)));
  for (const auto& part : std::views::reverse(parts))
    FERRY_TRY(on_side(Side::source, part->check(found)));
  return found;
}

// A refusal that names a loss would send the user to the next refusal, if there is one. So the rank
// is inspected again as if the loss were accepted.
Result<Inspection> LeavingRank::inspect(const TreeMembers& members, InspectionRequest request) {
  Result<Inspection> first = inspect_once(members, request);
  if (first || request.purpose == Purpose::freeze) return first;
  for (Error last = first.error(); last.loss && !request.accepted.has(*last.loss);) {
    request.accepted.names.emplace_back(name_of(*last.loss));
    const Result<Inspection> next = inspect_once(members, request);
    if (next || next.error().transient) break;
    last = next.error();
    if (!last.loss) return tl::unexpected(last);
    first.error().message += "; also, " + last.message;
  }
  return first;
}

Result<Claim> LeavingRank::claim(const Inspection& found, const TreeMember& member,
                                 const FdInfo& seen) {
  return first_claim(parts,
                     [&](SourcePart& part) { return part.claim_descriptor(found, member, seen); });
}

Result<Claim> LeavingRank::claim(const Inspection& found, const TreeMember& member,
                                 const SmapsEntry& entry) {
  return first_claim(parts,
                     [&](SourcePart& part) { return part.claim_mapping(found, member, entry); });
}

// The kernel's own nameless files seem to lie in the root directory or in /dev.
bool LeavingRank::may_be_on_file_server(const std::string& path) const {
  return path.starts_with('/') && !path.starts_with("/memfd:") && !path.starts_with("/dev/") &&
         !is_on_local_disk(path, process.first_mounts);
}

std::vector<int> LeavingRank::host_pids() const {
  const std::vector<int> pids = with_descendants(process.kept->keeper_pid());
  return {pids.begin() + 1, pids.end()};
}

Result<> LeavingRank::for_each_frozen(
    const Inspection& found,
    const std::function<Result<>(Frozen&, const InspectedProcess&, Image&)>& step) {
  return freezer.trace([&]() -> Result<> {
    for (std::size_t i = 0; i < found.processes.size(); ++i) {
      const InspectedProcess& each = found.processes[i];
      Image& its_image = image->processes.at(i);
      FERRY_TRY(each.member.explain(step(freezer.tree().process(its_image), each, its_image)));
    }
    return {};
  });
}

}  // namespace ferry::image
