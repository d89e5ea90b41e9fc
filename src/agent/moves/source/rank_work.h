// The thread that does the blocking work of one leaving rank, and what a failure of that work
// means.
#pragma once

#include <semaphore>

#include "agent/moves/move_streams.h"
#include "agent/moves/source/move_log.h"
#include "agent/moves/source/transfer_context.h"
#include "agent/moves/stream_pool.h"
#include "image/transfer.h"
#include "net/file_worker.h"

namespace ferry::agent {

class RankWork {
 public:
  // What the thread uses. The loop touches it only between the thread's tasks, except for the
  // atomic members.
  struct State {
    Lifetime lifetime;
    std::shared_ptr<image::Process> process;
    std::shared_ptr<image::Checkpointer> checkpointer;
    image::SharedFiles shared_files;
    std::counting_semaphore<> may_release_locks{0};
    image::PrecopyProgress precopy;
    image::ReplayProgress replay;
    StreamPool::Lane lane;
    image::Streams streams;          // those of the lane that it may use beside all other ranks
    std::size_t streams_in_use = 0;  // by all ranks together
    std::function<Result<>()> give_lane_back;
    bool takes_turns = false;  // the pool has fewer lanes than ranks

    image::Streams streams_as_one_of(std::size_t senders) const {
      return std::span(lane).first(
          std::clamp(streams_in_use / senders, streams.size(), lane.size()));
    }
    Result<> end_turn() const { return takes_turns ? give_lane_back() : Result<>(); }
  };
  using OnBrokenStream = std::function<void(const Error&)>;

  RankWork(const TransferContext& context, Rank leaving);
  RankWork(const RankWork&) = delete;
  ~RankWork();

  void attach(const std::shared_ptr<StreamPool>& pool, PoolShape in_use, bool takes_turns,
              OnBrokenStream on_broken_stream);

  // Both run `work` on the thread, and then `done` on the loop unless the rank has dropped out. An
  // error drops it: that of look() as an obstacle, and that of send() as a failure of the copy.
  using Task = std::function<Result<>(State&)>;
  void look(Task work, net::Task done) { run(std::move(work), std::move(done), &RankWork::refuse); }
  void send(Task work, net::Task done) {
    run(std::move(work), std::move(done), &RankWork::fail_copy);
  }

  void refuse(const Error& obstacle);
  void drop_for_exit() const;
  // Drops the rank if it has exited, or if its MPI program has started or ended. Which process is
  // the main one, and whether it needs a flush, were settled when the transfer began.
  bool check_unchanged();

  bool began_with_mpi() const { return began_with_mpi_; }
  ErrorKind failure_kind() const {
    return failure_kind_;
  }  // of the error that has dropped the rank

  const TransferContext& transfer;
  const Rank rank;
  MoveLog log;
  const std::shared_ptr<Meter> meter = std::make_shared<Meter>();
  std::shared_ptr<State> state = std::make_shared<State>();
  net::FileWorker worker;

 private:
  void run(Task work, net::Task done, void (RankWork::*on_error)(const Error&));
  void fail_copy(const Error& error);
  void await_explanation(const Error& error);
  bool has_mpi() const;
  bool has_exited() const;

  const bool began_with_mpi_ = has_mpi();
  ErrorKind failure_kind_{};
  OnBrokenStream on_broken_stream_;
  net::Timer explanation_timer_;
};

}  // namespace ferry::agent
