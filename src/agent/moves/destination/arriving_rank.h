// One booked rank of a transfer at its destination: does each step that the transfer's machine asks
// of it. It never waits for another rank.
#pragma once

#include "agent/moves/destination/rank_release.h"

namespace ferry::agent {

class ArrivingRank {
 public:
  ArrivingRank(const ArrivalContext& transfer, Rank rank);

  // The steps, in their order. Each reports its end to the machine.
  void get_ready();
  void receive(const std::shared_ptr<StreamPool>& pool, std::uint64_t room_for_files);
  void publish();
  void check();
  void run() { release_.emplace(work_); }
  void discard();

  void on_unlocked() const { work_.state->lock_news.source_unlocked = true; }
  void on_resumed(const protocol::Resumed& resumed);
  void keep_files();  // the job must stop, and the source removes its own copy

  ArrivalWork& work() { return work_; }
  bool is_adopted() const { return release_ && release_->is_adopted(); }

 private:
  bool must_wait_for_discards();
  // Calls `done` after `work`, unless that fails or the rank is discarded meanwhile.
  void attempt(std::function<Result<>(ArrivalWork::State&)> work, net::Task done);
  void refuse(const Error& error);
  void drop(const move::Failure& failure);
  void abandon_work(const Error& hang);

  ArrivalWork work_;
  MoveContext& node_ = work_.transfer.node;
  std::shared_ptr<Meter> meter_ = std::make_shared<Meter>();
  std::shared_ptr<StreamPool> pool_;  // from receive() on
  Fd restore_target_;                 // a pidfd
  ErrorKind failure_kind_{};          // of the error that has dropped it
  bool has_waited_for_discard_ = false;
  bool is_unpacked_ = false;
  bool is_discarded_ = false;
  std::optional<RankRelease> release_;
  net::Timer timer_{node_.context.loop};
};

}  // namespace ferry::agent
