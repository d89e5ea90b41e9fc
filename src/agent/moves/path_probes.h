// Measures how fast a rank's state would reach another node, in under half a second whatever the
// path carries. A probe sends filler as a move sends pages, under the same cap and on a thread that
// competes for the same CPUs, and reads from the kernel how much has arrived.
#pragma once

#include <list>

#include "agent/link_broker/path_finder.h"
#include "agent/moves/meter.h"
#include "net/worker.h"
#include "protocol/drain/spare_trial.h"

namespace ferry::agent {

// The ticket of a probe's stream. The streams of moves have random tickets.
constexpr std::uint64_t path_probe_ticket = 2;

// Destroying a probe ends it.
class PathProbe {
 public:
  using Found = std::optional<protocol::drain::PathRate>;  // nothing after a failure
  using Done = std::function<void(Found)>;  // called once, never within the constructor

  PathProbe(const Context& context, PathFinder& paths, std::shared_ptr<Throttle> throttle,
            NodeId node, std::uint64_t bytes_max, Done done);
  ~PathProbe();

 private:
  struct Sample {
    Instant at;
    std::uint64_t arrived_bytes = 0;
    Duration network_time{};  // in which data was under way, and the reader had room for more
  };

  void send(std::unique_ptr<Stream> stream);
  Sample take_sample() const;
  void check();
  void finish(Found rate);

  const std::shared_ptr<Throttle> throttle_;
  const std::uint64_t bytes_max_;
  Done done_;
  net::Pending path_search_;
  net::Pending dial_;
  std::shared_ptr<Stream> stream_;  // shared with the worker
  int socket_ = -1;                 // of stream_
  Sample first_;
  std::optional<Sample> warm_;  // from when the buffers on the path are full
  net::Timer timer_;
  net::Worker worker_;
};

// The other end of probes.
class PathProbeSink {
 public:
  explicit PathProbeSink(net::Loop& loop) : loop_(loop) {}

  void take(std::unique_ptr<Stream> stream);

 private:
  struct Session {
    Session(net::Loop& loop, std::unique_ptr<Stream> incoming)
        : stream(std::move(incoming)), limit(loop), worker(loop) {}
    ~Session() { stream->cancel(); }

    std::shared_ptr<Stream> stream;  // shared with the worker
    net::Timer limit;
    net::Worker worker;
  };

  net::Loop& loop_;
  std::list<Session> sessions_;  // at most sessions_max
};

// What this host's fastest interface carries in a second, by its driver. 0 if one does not tell.
double interface_bytes_per_second();

}  // namespace ferry::agent
