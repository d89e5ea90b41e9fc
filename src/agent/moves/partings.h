// The groups that waves have parted between this node and another, behind their gates.
//
// At the source a drain says when a parting begins and ends. The destination learns of it from the
// first rank that arrives, and opens the gates by itself once the group is whole, since the source
// may be gone by then.
#pragma once

#include <list>

#include "agent/moves/gates.h"
#include "agent/moves/local_stores.h"
#include "agent/tree/tree.h"
#include "image/destination/local_copy.h"
#include "image/source/local_files.h"

namespace ferry::agent {

class Partings {
 public:
  Partings(Context& context, Ranks& ranks, Tree& tree, Gates& gates,
           std::function<bool(Rank)> is_leaving);

  // At the source. The gates of the group are closed, and `files` have been sent ahead.
  void begin(const std::vector<Rank>& group, const std::shared_ptr<image::LocalFiles>& files);
  void end(const std::vector<Rank>& group);
  std::shared_ptr<image::LocalFiles> files_of(Rank rank) const;  // null unless it has begun
  std::shared_ptr<const image::local::LeftView> left_view_of(Rank rank) const;  // likewise

  // At the destination.
  void on_arrived(Rank rank, NodeId source, std::shared_ptr<image::LocalCopy> copy);
  void on_rank_change();
  std::optional<image::local::PartedCopy> copy_of(Rank rank) const;  // if it waits for its group

 private:
  struct Arrival {
    NodeId source = 0;
    std::shared_ptr<image::LocalCopy> copy;
    std::set<Rank> group;  // without those that are known to have exited
  };

  bool runs_here(Rank rank) const;
  bool is_over(const Arrival& arrival);
  void report_holds();
  void look_for_exits();

  Context& context_;
  Ranks& ranks_;
  Tree& tree_;
  Gates& gates_;
  const std::function<bool(Rank)> is_leaving_;
  std::map<Rank, std::shared_ptr<image::LocalFiles>> departures_;
  std::list<Arrival> arrivals_;
  net::Timer timer_;  // runs while there are arrivals
  Lifetime lifetime_;
};

}  // namespace ferry::agent
