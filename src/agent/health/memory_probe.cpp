#include "agent/health/memory_probe.h"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <thread>
#include <vector>

namespace ferry::agent {
namespace {

struct alignas(64) CacheLine {
  std::array<long long, 8> words{};
};

constexpr std::size_t probe_lines = 1024;
constexpr std::size_t load_lines = 16 * probe_lines;
constexpr std::size_t memory_tries = 5;
constexpr std::uint32_t load_threads_max = 256;

Duration time_reading(const std::vector<CacheLine>& lines) {
  for (const CacheLine& line : lines) _mm_clflush(&line);
  _mm_mfence();
  const Instant began = Clock::now();
  for (const CacheLine& line : lines) asm volatile("" : : "r"(line.words[0]));
  _mm_lfence();
  return Clock::now() - began;
}

// These stores bypass the caches.
void load_memory(const std::stop_token& stop) {
  std::vector<CacheLine> lines(load_lines);
  while (!stop.stop_requested()) {
    for (CacheLine& line : lines) {
      for (long long& word : line.words) _mm_stream_si64(&word, 1);
    }
  }
}

}  // namespace

// Takes the median, because a try may be interrupted, or may fall into a neighbour's short pause.
double probe_memory() {
  const std::vector<CacheLine> lines(probe_lines);
  std::array<Duration, memory_tries> times;
  for (Duration& time : times) time = time_reading(lines);
  std::ranges::sort(times);
  return probe_lines * sizeof(CacheLine) / to_seconds(std::max(times[memory_tries / 2], 1ns));
}

double probe_loaded_memory(std::uint32_t threads, Duration length) {
  std::vector<std::jthread> load(std::min(threads, load_threads_max));
  for (std::jthread& thread : load) thread = std::jthread(load_memory);
  const Instant end = Clock::now() + length;
  double sum = probe_memory();
  int count = 1;
  for (; Clock::now() < end; ++count) sum += probe_memory();
  return sum / count;
}

}  // namespace ferry::agent
