// Asks the job, in one poll, about the files that a transfer's ranks share with other ranks. It
// raises a lock fence for their exclusive locks. It refuses a rank if all writers of an NFS file
// are on this node and the move would separate them, if another rank uses one of its nameless
// files, or if it uses a FUSE mount.
#pragma once

#include "agent/moves/source/leaving_rank.h"

namespace ferry::agent {

class SharedFileCheck {
 public:
  SharedFileCheck(const TransferContext& transfer, LeavingRanks& ranks, fence::NodeList node_list)
      : transfer_(transfer), ranks_(ranks), node_list_(std::move(node_list)) {}
  SharedFileCheck(const SharedFileCheck&) = delete;
  ~SharedFileCheck();

  // Once after the inspection, and once after the capture. It drops the ranks that it refuses, and
  // then tells the machine. `destinations` are those of all the node's transfers.
  void start(const std::set<NodeId>& destinations);

  // Call this when every rank is known to hold its locks, here or at the destination.
  void lift_fence();

  std::vector<std::string> written_by_other_ranks(Rank rank) const;  // of its locked files
  std::uint32_t take_messages(Rank rank) { return std::exchange(messages_[rank], 0); }

 private:
  using Check = std::function<Result<>(Rank, const image::SharedFiles&)>;

  void refuse_unless(const Check& check);
  void ask();
  void on_complete(const fence::Polls::Complete& poll);
  void on_failed(const fence::Polls::Failed& poll);
  std::set<NodeId> nodes_of_other_writers(const std::string& path, Rank rank) const;
  Result<> check_alone(Rank rank, const image::SharedFiles& files) const;
  Result<> check_writers(Rank rank, const image::SharedFiles& files) const;

  const TransferContext& transfer_;
  LeavingRanks& ranks_;
  fence::NodeList node_list_;
  std::map<Rank, image::SharedFiles> files_;  // of the ranks that have a question
  std::optional<fence::PollId> poll_;
  fence::Writers writers_;
  std::vector<Rank> askers_;  // of poll_; they share its messages
  std::map<Rank, std::uint32_t> messages_;
};

}  // namespace ferry::agent
