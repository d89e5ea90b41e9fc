// Gives the ranks of a transfer one survey of the node's other processes for each of their steps.
// The scans themselves run on the thread of the first rank that needs them.
#pragma once

#include "agent/moves/source/transfer_context.h"
#include "image/files/nfs_writers.h"
#include "image/host_survey.h"

namespace ferry::agent {

// Ranks that began on different hosts cannot be relying on one cache, even if a move has joined
// them.
bool began_together(const protocol::JobSpec& spec, Rank one, Rank other);

bool is_beside_script(const protocol::NodeSpec& node);

class NeighbourSurvey {
 public:
  struct View {
    std::shared_ptr<image::HostSurvey> host;
    std::shared_ptr<image::NfsWriters> writers;  // those that the rank may be parted from
  };

  explicit NeighbourSurvey(const TransferContext& transfer) : transfer_(transfer) {}

  View view_for(Source::Work work);

 private:
  // Ranks of one kind have the same neighbours: their first node, and their tie unless they are
  // alone in it.
  using Kind = std::pair<NodeId, std::optional<protocol::transfer::GroupIndex>>;

  void begin(Source::Step step);
  image::Neighbours neighbours_of(Rank rank, const Kind& kind) const;

  const TransferContext& transfer_;
  std::optional<Source::Step> step_;  // that the members below are for
  std::vector<image::NeighbourRank> ranks_;
  std::map<protocol::transfer::GroupIndex, std::size_t> tie_sizes_;
  std::shared_ptr<image::HostSurvey> host_;
  std::map<Kind, std::shared_ptr<image::NfsWriters>> writers_;
};

}  // namespace ferry::agent
