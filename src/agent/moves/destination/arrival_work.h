// What the parts of one arriving rank share: its transfer, and the thread for its blocking work.
#pragma once

#include "agent/moves/agent_rank_state.h"
#include "agent/moves/destination/bookings.h"
#include "agent/moves/stream_pool.h"
#include "image/transfer.h"
#include "net/file_worker.h"
#include "protocol/transfer/destination.h"

namespace ferry::agent {

using Destination = protocol::transfer::Destination;

// What the parts of one transfer's destination share.
struct ArrivalContext {
  MoveContext& node;
  Bookings& bookings;
  const Destination& machine;
  std::function<void(std::function<void(Destination&, Instant now)>)> feed;  // as Driver::feed()

  std::string subject(Rank rank) const {  // for the log
    return fmt::format("rank {} from {}", rank, node.name_of(machine.plan().source));
  }

  std::string name_here(std::string_view problem) const {
    return fmt::format("{}: {}", node.name_of(node.context.self), problem);
  }
};

struct ArrivalWork {
  // What the thread uses. The loop touches it only between the thread's tasks, except for the
  // atomic members.
  struct State {
    image::HostResources host_resources;
    std::unique_ptr<image::Restorer> restorer;
    StreamPool::Lane streams;
    AgentRankState agent_state;
    Spools output;
    std::uint64_t used_bytes = 0;  // by the new process, once it is rebuilt
    image::LockNews lock_news;
    std::unique_ptr<image::Process> process;
  };

  ArrivalWork(const ArrivalContext& context, Rank arriving)
      : transfer(context),
        rank(arriving),
        subject(context.subject(arriving)),
        finding{arriving},
        worker(context.node.context.loop) {}
  ArrivalWork(const ArrivalWork&) = delete;

  // The end of the state may kill a process and remove files.
  ~ArrivalWork() {
    state->lock_news.is_called_off = true;
    worker.run([last = std::move(state)] {});
  }

  void report_finding() const {
    transfer.feed([own = finding](Destination& destination, Instant) { destination.note(own); });
  }

  void report(Destination::Step step) const {
    transfer.feed([work = Destination::Work{step, rank}](Destination& destination, Instant now) {
      destination.on_done(work, now);
    });
  }

  const ArrivalContext& transfer;
  const Rank rank;
  const std::string subject;  // for the log
  protocol::transfer::Finding finding;
  HostEnds host_ends;
  std::shared_ptr<State> state = std::make_shared<State>();
  net::FileWorker worker;
};

}  // namespace ferry::agent
