// Watches the state streams of a transfer, and aborts it if their network has failed or drops large
// packets. The heartbeat would show neither: it takes the listed address, and its packets are
// small.
#pragma once

#include "agent/moves/source/leaving_rank.h"
#include "net/path_stall.h"

namespace ferry::agent {

class LinkWatch {
 public:
  LinkWatch(const TransferContext& transfer, LeavingRanks& ranks, StreamPool& pool,
            net::Paths paths);

  void add(const std::string& ip, int socket);  // of a stream; `ip` is that of its path
  void on_timeout() { abort_on_blackhole(MtuDetector::CopySample::timed_out); }

 private:
  using MtuDetector = LinkBroker::MtuDetector;

  // An abort may destroy this object, so nothing follows one.
  void sample();
  std::optional<move::Failure> find_failed_path();
  bool abort_on_blackhole(MtuDetector::CopySample sample);

  const TransferContext& transfer_;
  LeavingRanks& ranks_;
  StreamPool& pool_;
  net::Paths paths_;
  std::map<std::string, net::PathStall> other_paths_;  // by ip: all but the listed one
  MtuDetector::Copy mtu_state_;
  net::Timer timer_;
};

}  // namespace ferry::agent
