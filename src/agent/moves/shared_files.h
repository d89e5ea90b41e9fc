// Asks the job about the files that a leaving rank shares with other ranks. It raises a lock fence
// for the rank's exclusive locks. It refuses the move if all writers of an NFS file are on this
// node and the move would separate them, if another rank uses one of its nameless files, or if the
// rank uses a FUSE mount.
#pragma once

#include "agent/moves/move_context.h"
#include "image/transfer.h"
#include "protocol/drain/move_group.h"
#include "protocol/move/source.h"

namespace ferry::agent {

class SharedFileCheck {
 public:
  using OnEnd = std::function<void(Result<>)>;

  SharedFileCheck(MoveContext& move_context, move::Source::Plan plan, fence::NodeList node_list,
                  AcceptedLosses accepted, const protocol::drain::MoveGroup& group)
      : move_context_(move_context),
        plan_(std::move(plan)),
        node_list_(std::move(node_list)),
        accepted_(std::move(accepted)),
        group_(group) {}
  SharedFileCheck(const SharedFileCheck&) = delete;
  ~SharedFileCheck();

  // The processes that this rank may not be parted from if they write one NFS file.
  image::Neighbours neighbours() const;

  // Call this once after the inspection, and once after the freeze. If there is nothing to ask, the
  // check ends at once. `destinations` are the destinations of all the node's moves.
  void start(image::SharedFiles files, std::set<NodeId> destinations, OnEnd on_end);

  // Call this when the rank is known to hold its locks, here or at the destination.
  void lift_fence();

  std::vector<std::string> written_by_other_ranks() const;  // a subset of the rank's locked files
  std::uint32_t messages() const { return messages_; }

 private:
  bool stays_on_host() const;
  bool comes_along(Rank other) const;  // whatever fails
  Result<> check_forgotten_writes() const;
  Result<> check_nameless_files() const;
  Result<> evaluate(const fence::Polls::Complete& poll);
  Result<> evaluate(const fence::Polls::Failed& poll);

  MoveContext& move_context_;
  move::Source::Plan plan_;
  fence::NodeList node_list_;
  AcceptedLosses accepted_;
  const protocol::drain::MoveGroup& group_;
  image::SharedFiles files_;
  std::optional<fence::PollId> poll_;
  fence::Writers writers_;
  std::uint32_t messages_ = 0;
};

}  // namespace ferry::agent
