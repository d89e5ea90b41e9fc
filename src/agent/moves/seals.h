// Seals the roots whose files have left this node's real paths; see image/local/seal.h.
#pragma once

#include <atomic>

#include "agent/moves/move_context.h"
#include "image/local/seal.h"

namespace ferry::agent {

// To a first node: the copy of these ranks, which have exited and changed nothing, is discarded.
struct CopyDiscarded {
  std::vector<Rank> ranks;
};

class Seals {
 public:
  explicit Seals(MoveContext& move_context);

  void on_copy_given_up(std::uint64_t copy);  // the ranks that had left with it are all back

  // Work for a file worker, once the last rank has left. It does not wait long for a disk.
  net::Task after_drain();

  // While ranks stay after others have left, the seals say until when.
  void on_rank_change();

  // No return removes the seals once every copy is discarded. Call it after each sealing too.
  void lift_if_needless();

 private:
  image::local::Seal begin_sealing();
  bool has_copy_away() const;
  std::vector<std::string> left_roots() const;
  std::vector<int> staying_processes() const;
  void open_for_staying_ranks();
  void renew();

  MoveContext& move_context_;
  std::uint64_t id_;
  Fd mark_;                       // shows the agents of other jobs that they may renew these seals
  std::uint64_t departures_ = 0;  // at the last look
  std::set<Rank> discarded_;
  std::set<std::uint64_t> given_up_;
  std::shared_ptr<std::atomic<bool>> are_needed_ = std::make_shared<std::atomic<bool>>();
  bool is_renewing_ = false;
  net::Timer renewal_;
  std::optional<net::FileWorker> worker_;  // most agents never need its thread
};

}  // namespace ferry::agent
