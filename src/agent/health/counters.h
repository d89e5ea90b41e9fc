// Reads the counters behind a node's metrics: the kernel's counters, and each rank's waiting time.
// All are read from outside the ranks. A counter that the kernel lacks reads as zero.
#pragma once

#include <sched.h>

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/health/node_metrics.h"

namespace ferry::agent {

struct WatchedRank {
  int pid = 0;
  std::uint64_t waiting_clock = 0;  // the address of the WaitingClock in that process
};

// Times are in seconds.
struct Counters {
  struct OfThread {
    double ran = 0;
    double queued = 0;
  };
  // What takes several files to read. A full node's ranks take turns for that.
  struct OfRank {
    Instant read_at;
    std::map<int, OfThread> threads;
    double io_bytes = 0;
    double major_faults = 0;
    cpu_set_t allowed_cpus{};  // the CPUs that any of its threads may use
    // For each second between its last two turns.
    std::vector<OfThread> thread_rates;
    double io_bytes_per_second = 0;
    double major_faults_per_second = 0;
  };
  struct OfCpu {
    double busy = 0;
    double stolen = 0;
  };

  Instant read_at;
  std::map<int, double> waited;                        // by pid
  std::map<int, double> ran;                           // likewise
  std::map<int, std::shared_ptr<const OfRank>> ranks;  // likewise
  std::map<int, OfCpu> cpus;
  double io_stalled = 0;
  double memory_stalled = 0;
  std::map<std::string, std::pair<double, double>> network_bytes;  // in and out, by interface
};

// May block for as long as a rank's memory is locked.
Counters read_counters(std::span<const WatchedRank> watched_ranks, const Counters& before = {});

// Fills in everything but probe_rate and memory_rate.
protocol::health::NodeMetrics metrics_between(const Counters& before, const Counters& after);

}  // namespace ferry::agent
