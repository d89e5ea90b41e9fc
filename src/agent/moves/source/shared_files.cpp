#include "agent/moves/source/shared_files.h"

#include "agent/moves/source/outgoing_transfer.h"
#include "base/overloaded.h"
#include "base/timeouts/moves.h"

namespace ferry::agent {
namespace {

Error describe(const fence::Polls::Failed& poll, const image::SharedFiles& files) {
  if (files.locked.empty()) {
    return fail_transient("cannot tell whether rank {} writes {}, because its node does not answer",
                          poll.rank,
                          files.nameless.empty() ? files.unlocked_nfs_writes.front().path
                                                 : files.nameless.begin()->second)
        .value();
  }
  const std::string held = fmt::format("it holds a lock on {}{}", files.locked.begin()->first,
                                       files.locked.size() > 1 ? " and other files" : "");
  if (poll.waits_for)
    return fail_transient("{}, and rank {} waits for a lock there", held, poll.rank).value();
  return fail_transient("{}, and no node has confirmed within {} s that rank {} is kept from it",
                        held, timeouts::fence_silence / 1s, poll.rank)
      .value();
}

}  // namespace

SharedFileCheck::~SharedFileCheck() {
  if (poll_) transfer_.node.fences.abandon_poll(*poll_);
}

void SharedFileCheck::start(const std::set<NodeId>& destinations) {
  std::ranges::copy(destinations, std::back_inserter(node_list_.destinations));
  files_.clear();
  for (const Rank rank : transfer_.machine.roster().going_ranks()) {
    image::SharedFiles& files = files_[rank] = ranks_.at(rank).work().state->shared_files;
    if (transfer_.accepted.has(Loss::nameless_files)) files.nameless.clear();
  }
  refuse_unless(std::bind_front(&SharedFileCheck::check_alone, this));
  std::erase_if(files_, [](const auto& entry) {
    const image::SharedFiles& files = entry.second;
    return files.locked.empty() && files.unlocked_nfs_writes.empty() && files.nameless.empty();
  });
  ask();
}

void SharedFileCheck::refuse_unless(const Check& check) {
  std::erase_if(files_, [&](const auto& entry) {
    if (!ranks_.contains(entry.first)) return true;
    const Result<> checked = check(entry.first, entry.second);
    if (!checked) ranks_.at(entry.first).work().refuse(checked.error());
    return !checked;
  });
}

// Until the seal every rank holds its locks here, so an earlier fence may go.
void SharedFileCheck::ask() {
  lift_fence();
  std::erase_if(files_, [this](const auto& entry) { return !transfer_.machine.goes(entry.first); });
  if (files_.empty()) return on_complete({});
  MoveContext& node = transfer_.node;
  poll_ = node.issue_voter_id();
  fence::Fence fence{*poll_, node.context.self};
  std::set<std::string> paths;
  for (const auto& [rank, files] : files_) {
    askers_.push_back(rank);
    fence.holders.push_back({rank, transfer_.machine.roster().member(rank).epoch});
    for (const auto& write : files.unlocked_nfs_writes) paths.insert(write.path);
    for (const auto& [inode, path] : files.nameless) paths.insert(inode);
    for (const auto& [path, inode] : files.locked) {
      fence.holders.back().inodes.push_back(inode);
      paths.insert(path);
    }
  }
  node.fences.start_poll(
      {std::move(fence), {paths.begin(), paths.end()}}, node_list_,
      [this](const Fences::Ending& ending) {
        std::visit(Overloaded{[this](const fence::Polls::Complete& poll) { on_complete(poll); },
                              [this](const fence::Polls::Failed& poll) { on_failed(poll); }},
                   ending);
      });
}

void SharedFileCheck::on_complete(const fence::Polls::Complete& poll) {
  writers_ = poll.writers;
  refuse_unless(std::bind_front(&SharedFileCheck::check_writers, this));
  transfer_.feed([](Source& source, Instant now) { source.on_polled(now); });
}

// A rank that waits for a lock keeps only that lock's holder here, and the others ask again.
void SharedFileCheck::on_failed(const fence::Polls::Failed& poll) {
  const auto holder = poll.waits_for ? transfer_.node.ranks.process(*poll.waits_for) : nullptr;
  if (holder) holder->note_lock_waiter();
  refuse_unless([&](Rank rank, const image::SharedFiles& files) -> Result<> {
    if (poll.waits_for && rank != *poll.waits_for) return {};
    return tl::unexpected(describe(poll, files));
  });
  ask();
}

void SharedFileCheck::lift_fence() {
  if (!poll_) return;
  std::uint32_t count = transfer_.node.fences.end_poll(*std::exchange(poll_, std::nullopt));
  for (const Rank rank : askers_) messages_[rank] += count++ / askers_.size();
  askers_.clear();
}

// What needs no answer from other nodes. A drain that takes all the node's ranks to one destination
// parts none of them.
Result<> SharedFileCheck::check_alone(Rank rank, const image::SharedFiles& files) const {
  const MoveContext& node = transfer_.node;
  const protocol::JobSpec& spec = node.context.spec;
  const bool stays_on_host = spec.share_a_host(node.context.self, transfer_.destination());
  const auto next_mount = stays_on_host ? image::NextMount::same : image::NextMount::another;
  FERRY_TRY(check_fuse_uses(files.fuse_uses, next_mount, transfer_.accepted));
  const auto goes_there = [&](const protocol::RankReport& report) {
    const auto other = node.leaving.find(report.rank);
    return report.exited || !began_together(spec, rank, report.rank) ||
           transfer_.machine.goes(report.rank) ||
           (other != node.leaving.end() && !transfer_.machine.plan().is_wave &&
            other->second->machine().plan().destination == transfer_.destination());
  };
  if (!files.has_forgotten_writes || std::ranges::all_of(node.ranks.reports(), goes_there))
    return {};
  return transfer_.accepted.check(
      Loss::nfs_writers,
      "it or another rank on its node has updated more files on a file server than ferry can note, "
      "so both may write one of them; take all the node's ranks to one node");
}

// If another node writes an NFS file too, the program cannot be relying on one host's cache.
Result<> SharedFileCheck::check_writers(Rank rank, const image::SharedFiles& files) const {
  for (const image::SharedWrite& write : files.unlocked_nfs_writes) {
    std::set<NodeId> nodes = nodes_of_other_writers(write.path, rank);
    nodes.erase(transfer_.node.context.self);
    if (nodes.empty()) FERRY_TRY(image::check_separation(write, transfer_.accepted));
  }
  for (const auto& [inode, path] : files.nameless) {
    for (const NodeId node : nodes_of_other_writers(inode, rank)) {
      FERRY_TRY(transfer_.accepted.check(
          Loss::nameless_files,
          "it has {} open, which has no name left, and a rank on {} uses it too", path,
          transfer_.node.name_of(node)));
    }
  }
  return {};
}

std::set<NodeId> SharedFileCheck::nodes_of_other_writers(const std::string& path, Rank rank) const {
  std::set<NodeId> nodes;
  if (!writers_.contains(path)) return nodes;
  for (const auto& [writer, node] : writers_.at(path)) {
    if (writer != rank) nodes.insert(node);
  }
  return nodes;
}

std::vector<std::string> SharedFileCheck::written_by_other_ranks(Rank rank) const {
  std::vector<std::string> paths;
  if (!files_.contains(rank)) return paths;
  for (const auto& [path, inode] : files_.at(rank).locked) {
    if (!nodes_of_other_writers(path, rank).empty()) paths.push_back(path);
  }
  return paths;
}

}  // namespace ferry::agent
