#include "agent/health/probe.h"

#include <algorithm>
#include <thread>
#include <vector>

namespace ferry::agent {
namespace {

constexpr int steps_in_round = 10'000;
constexpr int tries = 3;
constexpr std::uint32_t threads_max = 1024;

void run_round() {
  std::uint64_t value = 1;
  for (int step = 0; step < steps_in_round; ++step) {
    value *= 0x9e37'79b9'7f4a'7c15;
    asm volatile("" : "+r"(value));
  }
}

// At least one round.
double rate_until(Instant began, Instant end) {
  for (double rounds = 1;; ++rounds) {
    run_round();
    if (const Instant now = Clock::now(); now >= end) return rounds / to_seconds(now - began);
  }
}

}  // namespace

// The best of a few, since any one may be interrupted.
double probe_cpu() {
  double best = 0;
  for (int attempt = 0; attempt < tries; ++attempt) {
    best = std::max(best, rate_until(Clock::now(), {}));
  }
  return best;
}

double probe_node(std::uint32_t threads, Duration length) {
  std::vector<double> rates(std::clamp(threads, 1U, threads_max));
  std::vector<std::jthread> runners;
  runners.reserve(rates.size());
  const Instant began = Clock::now();
  for (double& rate : rates) {
    runners.emplace_back([=, &rate] { rate = rate_until(began, began + length); });
  }
  runners.clear();
  return std::ranges::min(rates);
}

}  // namespace ferry::agent
