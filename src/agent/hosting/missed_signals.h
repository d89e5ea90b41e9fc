// A batch system signals a job's nodes one after another. A rank that moves in between, from a node
// that has yet to get the signal to one that has had it, would get none. So an agent tells of each
// signal to the destinations of the ranks that have just left it. Both agents must have had the
// signal, so one that is meant for a single node reaches no rank that was elsewhere.
#pragma once

#include <map>

#include "agent/context.h"
#include "image/process.h"
#include "protocol/move/late_signals.h"

namespace ferry::agent {

class MissedSignals {
 public:
  explicit MissedSignals(Context& context) : context_(context) {}

  void on_signal(int number);  // to all the processes of this node
  void on_arrival(Rank rank, Epoch epoch, std::weak_ptr<image::Process> process);
  // Call this once the old copy takes no more signals for the rank.
  void on_departure(Rank rank, NodeId destination, Epoch epoch);
  void receive(const protocol::move::SignalAtSource& signal);

 private:
  using Times = std::map<int, Instant>;  // of the latest signal with each number
  struct Arrival {
    Epoch epoch = 0;
    std::weak_ptr<image::Process> process;
    Times missed;  // this node has had no later signal of these numbers
  };
  struct Departure {
    NodeId destination = 0;
    Epoch epoch = 0;  // at the destination
    Instant at;
  };

  Context& context_;
  const Instant started_at_ = Clock::now();
  Times latest_;
  std::map<Rank, Arrival> arrivals_;
  std::map<Rank, Departure> departures_;
};

}  // namespace ferry::agent
