// One rank of a transfer at its source: does each step that the transfer's machine asks of it. It
// never waits for another rank.
#pragma once

#include "agent/moves/source/copy_memory.h"
#include "agent/moves/source/neighbour_survey.h"
#include "agent/moves/source/rank_hold.h"
#include "agent/moves/source/rank_replay.h"
#include "agent/moves/source/rank_retirement.h"
#include "agent/moves/source/rank_thaw.h"
#include "agent/moves/source/spare_cpus.h"
#include "protocol/move/precopy_time.h"

namespace ferry::agent {

class LeavingRank {
 public:
  LeavingRank(const TransferContext& transfer, Rank rank) : work_(transfer, rank) {}

  // The steps, in their order. Each reports its end to the machine.
  void inspect(const NeighbourSurvey::View& survey, const std::shared_ptr<image::LocalFiles>& files,
               CopyMemory& memory);
  void precopy(bool shares_cpus, const SpareCpus& spare_cpus);
  void chase(bool shares_cpus, const SpareCpus& spare_cpus);  // a wave's pre-copy
  void flush();
  void stop(Source::Step step);
  void capture(const NeighbourSurvey::View& survey);
  void send(const NeighbourSurvey::View& survey);
  void seal(std::vector<std::string> written_by_other_ranks);
  void resume();
  void retire(const StorePtr& left_store);

  void cut_precopy_short();
  void release_locks() const { work_.state->may_release_locks.release(); }  // once it retires
  void on_receipt(const move::SignalReceipt& receipt);
  void log_progress();

  RankWork& work() { return work_; }
  RankReplay& replay() { return replay_; }
  const RankReplay& replay() const { return replay_; }
  bool has_flushed() const { return hold_.has_value(); }
  std::uint64_t memory_bytes() const { return memory_bytes_; }  // 0 until it is inspected
  std::optional<move::PrecopyState> precopy_state() const;      // until the flush
  move::RankProgress progress() const;

  // Whether its attempt is over, and its copy here is gone if it has left.
  bool finished() const;
  move::Outcome outcome() const;

 private:
  net::Task report(Source::Step step) const;
  void on_caught_up();
  void begin_inspection(const NeighbourSurvey::View& survey,
                        const std::shared_ptr<image::LocalFiles>& files, CopyMemory& memory);
  void wait_for_turn(const Error& shortage);
  void report_inspection(image::Manifest manifest, CopyMemory& memory);

  RankWork work_;
  MoveContext& node_ = work_.transfer.node;
  RankReplay replay_{work_};
  std::weak_ptr<image::Checkpointer> checkpointer_;
  std::uint64_t memory_bytes_ = 0;
  std::optional<Instant> precopy_began_;
  std::optional<RankHold> hold_;
  std::optional<RankThaw> thaw_;  // at most one of these two is ever set
  std::optional<RankRetirement> retirement_;
  net::Timer earlier_work_timer_{node_.context.loop};
  net::Timer chase_timer_{node_.context.loop};
  bool is_catching_up_ = false;  // from the start of a chase until the machine is told
  Lifetime lifetime_;
};

using LeavingRanks = std::map<Rank, LeavingRank>;

}  // namespace ferry::agent
