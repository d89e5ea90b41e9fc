#include "agent/moves/shared_files.h"

#include <ranges>

#include "agent/moves/outgoing.h"
#include "base/timeouts/moves.h"
#include "image/files/nfs_writers.h"

namespace ferry::agent {
namespace {

// Ranks that began on different hosts cannot be relying on one cache, even if a move has joined
// them.
bool began_together(const protocol::JobSpec& spec, Rank one, Rank other) {
  return spec.share_a_host(spec.first_nodes[one], spec.first_nodes[other]);
}

}  // namespace

SharedFileCheck::~SharedFileCheck() {
  if (poll_) move_context_.fences.abandon_poll(*poll_);
}

bool SharedFileCheck::stays_on_host() const {
  return move_context_.context.spec.share_a_host(plan_.from.node, plan_.destination);
}

bool SharedFileCheck::comes_along(Rank other) const {
  return other == plan_.rank || (group_.is_inseparable(plan_.rank) && group_.is_inseparable(other));
}

image::Neighbours SharedFileCheck::neighbours() const {
  if (stays_on_host() || accepted_.has(Loss::nfs_writers)) return {};
  std::vector<int> pids;
  const std::vector<protocol::RankReport> reports = move_context_.ranks.reports();
  for (const protocol::RankReport& report : reports) {
    const auto process = move_context_.ranks.process(report.rank);
    if (process && !comes_along(report.rank) &&
        began_together(move_context_.context.spec, plan_.rank, report.rank))
      pids.push_back(process->keeper_pid());
  }
  return {std::move(pids), reports.size() < move_context_.context.spec.rank_count(), true};
}

void SharedFileCheck::start(image::SharedFiles files, std::set<NodeId> destinations, OnEnd on_end) {
  lift_fence();  // the fence of the inspection's poll, which has no inodes
  files_ = std::move(files);
  std::ranges::move(destinations, std::back_inserter(node_list_.destinations));
  if (accepted_.has(Loss::nameless_files)) files_.nameless.clear();
  const auto next_mount = stays_on_host() ? image::NextMount::same : image::NextMount::another;
  if (const Result<> safe = check_fuse_uses(files_.fuse_uses, next_mount, accepted_); !safe)
    return on_end(safe);
  if (const Result<> known = check_forgotten_writes(); !known) return on_end(known);
  if (files_.locked.empty() && files_.unlocked_nfs_writes.empty() && files_.nameless.empty())
    return on_end({});
  poll_ = move_context_.issue_voter_id();
  fence::Question question{{*poll_, plan_.rank, plan_.from}};
  for (const auto& write : files_.unlocked_nfs_writes) question.paths.push_back(write.path);
  for (const auto& [path, inode] : files_.locked) {
    question.fence.inodes.push_back(inode);
    question.paths.push_back(path);
  }
  for (const auto& [inode, path] : files_.nameless) question.paths.push_back(inode);
  move_context_.fences.start_poll(
      std::move(question), node_list_, [this, on_end](const auto& ending) {
        on_end(std::visit([this](const auto& poll) { return this->evaluate(poll); }, ending));
      });
}

// A drain that takes all the node's ranks to one destination parts none of them.
Result<> SharedFileCheck::check_forgotten_writes() const {
  const auto goes_there = [this](const protocol::RankReport& report) {
    const auto move = move_context_.leaving.find(report.rank);
    return report.exited || !began_together(move_context_.context.spec, plan_.rank, report.rank) ||
           (move != move_context_.leaving.end() &&
            move->second->report().destination == plan_.destination);
  };
  if (!files_.has_forgotten_writes ||
      std::ranges::all_of(move_context_.ranks.reports(), goes_there))
    return {};
  return accepted_.check(Loss::nfs_writers,
                         "it or another rank on its node has updated more files on a file server "
                         "than ferry can note, so both may write one of them; take all the node's "
                         "ranks to one node");
}

Result<> SharedFileCheck::check_nameless_files() const {
  for (const auto& [inode, path] : files_.nameless) {
    if (!writers_.contains(inode)) continue;
    FERRY_TRY(
        accepted_.check(Loss::nameless_files,
                        "it has {} open, which has no name left, and a rank on {} uses it too",
                        path, move_context_.name_of(*writers_.at(inode).begin())));
  }
  return {};
}

void SharedFileCheck::lift_fence() {
  if (poll_) messages_ += move_context_.fences.end_poll(*std::exchange(poll_, std::nullopt));
}

std::vector<std::string> SharedFileCheck::written_by_other_ranks() const {
  const auto paths = std::views::keys(writers_);
  return {paths.begin(), paths.end()};
}

// If another node writes the file too, the program cannot be relying on one host's cache.
Result<> SharedFileCheck::evaluate(const fence::Polls::Complete& poll) {
  writers_ = poll.writers;
  for (const image::SharedWrite& write : files_.unlocked_nfs_writes) {
    const auto nodes = writers_.find(write.path);
    if (nodes != writers_.end() && nodes->second != std::set{plan_.from.node}) continue;
    return image::check_separation(write, accepted_);
  }
  return check_nameless_files();
}

Result<> SharedFileCheck::evaluate(const fence::Polls::Failed& poll) {
  if (files_.locked.empty()) {
    return fail_transient("cannot tell whether rank {} writes {}, because its node does not answer",
                          poll.rank,
                          files_.nameless.empty() ? files_.unlocked_nfs_writes.front().path
                                                  : files_.nameless.begin()->second);
  }
  const std::string held = fmt::format("it holds a lock on {}{}", files_.locked.begin()->first,
                                       files_.locked.size() > 1 ? " and other files" : "");
  if (!poll.in_lock_call) {
    return fail_transient("{}, and no node has confirmed within {} s that rank {} is kept from it",
                          held, timeouts::fence_silence / 1s, poll.rank);
  }
  if (const auto process = move_context_.ranks.process(plan_.rank)) process->note_lock_waiter();
  return fail_transient("{}, and rank {} waits for a lock there", held, poll.rank);
}

}  // namespace ferry::agent
