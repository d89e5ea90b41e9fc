// The groups that waves have parted between this node and another, behind their gates.
//
// At the source a drain runs the drain::Parting, and says when it begins and ends. The destination
// learns of it from the first rank that arrives, and runs its own here.
#pragma once

#include <list>

#include "agent/moves/gates.h"
#include "agent/moves/local_stores.h"
#include "agent/tree/tree.h"
#include "image/destination/local_copy.h"
#include "image/source/local_files.h"
#include "protocol/drain/parting.h"

namespace ferry::agent {

class Partings {
 public:
  Partings(Context& context, Ranks& ranks, Tree& tree, Gates& gates,
           std::function<bool(Rank)> is_leaving);

  // At the source. The gates of the group are closed, and `files` have been sent ahead.
  void begin(const std::vector<Rank>& group, const std::shared_ptr<image::LocalFiles>& files);
  void end(const std::vector<Rank>& group, bool is_still_parted = false);
  std::shared_ptr<image::LocalFiles> files_of(Rank rank) const;  // null unless it has begun
  std::shared_ptr<const image::local::LeftView> left_view_of(Rank rank) const;  // likewise

  // At the destination.
  void on_arrived(Rank rank, NodeId source, std::shared_ptr<image::LocalCopy> copy);
  void advance();  // whenever a rank has come, gone or exited, or its move has ended
  void on_job_end();
  bool awaits_group(Rank rank) const { return find_arrival(rank) != nullptr; }
  std::optional<image::local::PartedCopy> copy_of(Rank rank) const;  // if it waits for its group

 private:
  struct Arrival {
    protocol::drain::Parting parting;
    std::shared_ptr<image::LocalCopy> copy;
    StorePtr store;  // null if no files have travelled
  };

  const Arrival* find_arrival(Rank rank) const;
  protocol::drain::Parting::View view_of(const std::set<Rank>& group) const;
  void advance(Arrival& arrival);
  void note_holds();
  void look_for_exits();

  Context& context_;
  Ranks& ranks_;
  Tree& tree_;
  Gates& gates_;
  const std::function<bool(Rank)> is_leaving_;
  std::map<Rank, std::shared_ptr<image::LocalFiles>> departures_;
  std::list<Arrival> arrivals_;
  bool has_job_ended_ = false;
  net::Timer timer_;  // runs while there are arrivals
  Lifetime lifetime_;
};

}  // namespace ferry::agent
