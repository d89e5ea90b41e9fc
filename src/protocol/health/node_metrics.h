// What a node can measure of itself and its ranks. Shares are of real time, from 0 to 1.
#pragma once

#include <cstdint>

namespace ferry::protocol::health {

struct NodeMetrics {
  double waiting = 0;  // share spent waiting for messages, by the rank that waited least

  // The shares of time that one thread ran and was in the run queue: the rank thread that was
  // queued longest.
  double running = 0;
  double queued = 0;

  std::uint32_t busy_threads = 0;
  std::uint32_t cpus = 0;      // the CPUs that the ranks may use
  double other_processes = 0;  // the share of those CPUs that other processes took
  double stolen = 0;           // the share of those CPUs that the hypervisor took

  double busiest = 0;              // the largest share that any thread ran or was queued
  double io_pressure = 0;          // the share in which some task of the node waited for storage
  double io_bytes_per_second = 0;  // of the ranks themselves
  double memory_pressure = 0;      // the share in which some task of the node waited for memory
  double major_faults_per_second = 0;  // of the ranks

  double probe_rate = 0;   // rounds of a fixed calculation in a second of CPU time
  double memory_rate = 0;  // bytes per second that one thread reads from outside the caches
  double other_cpus = 0;   // how many CPUs' worth of time other processes took, on the whole node

  double network_bytes_per_second = 0;  // in the busier direction of the busiest interface
};

}  // namespace ferry::protocol::health
