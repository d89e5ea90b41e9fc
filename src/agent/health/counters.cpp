#include "agent/health/counters.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "agent/rank_memory.h"
#include "base/fd.h"
#include "base/kernel_time.h"
#include "base/text.h"
#include "base/timeouts/health.h"
#include "image/proc.h"
#include "protocol/rank_messages.h"

namespace ferry::agent {
namespace {

using protocol::health::NodeMetrics;

constexpr double busy_share_min = 0.1;

// Each rank needs two turns within timeouts::slowness_window.
constexpr std::size_t ranks_in_turn_min = 32;
constexpr std::size_t turns_max = timeouts::slowness_window / timeouts::health_sample_interval / 2;

double number_in(std::span<const std::string_view> words, std::size_t index) {
  if (index >= words.size()) return 0;
  return static_cast<double>(parse_number<std::uint64_t>(words[index]).value_or(0));
}

// The first number after the label.
double number_after(std::string_view label, std::string_view text) {
  const std::size_t place = text.find(label);
  return place == text.npos ? 0 : number_in(split(text.substr(place + label.size()), " \n"), 0);
}

double read_pressure(const char* file) {
  return number_after("total=", read_file(file).value_or("")) / 1e6;
}

void read_cpus(Counters& counters) {
  const std::string text = read_file("/proc/stat").value_or("");
  const auto ticks_per_second = static_cast<double>(sysconf(_SC_CLK_TCK));
  for (const std::string_view line : split(text, "\n")) {
    if (!line.starts_with("cpu")) break;
    const auto words = split(line, " ");
    const auto cpu = parse_number<int>(words[0].substr(3));
    if (!cpu) continue;
    const double user_nice_system = number_in(words, 1) + number_in(words, 2) + number_in(words, 3);
    counters.cpus[*cpu] = {user_nice_system / ticks_per_second,
                           number_in(words, 8) / ticks_per_second};
  }
}

void read_interfaces(Counters& counters) {
  const std::string text = read_file("/proc/net/dev").value_or("");
  for (const std::string_view line : split(text, "\n")) {
    const auto words = split(line, " :");
    if (line.find(':') == line.npos || words.empty() || words[0] == "lo") continue;
    counters.network_bytes[std::string(words[0])] = {number_in(words, 1), number_in(words, 9)};
  }
}

void read_thread(const std::filesystem::path& directory, Counters::OfRank& rank) {
  const auto id = parse_number<int>(directory.filename().native());
  const auto text = read_file(directory / "schedstat");
  cpu_set_t allowed;
  if (!id || !text || sched_getaffinity(*id, sizeof allowed, &allowed) != 0) return;
  const auto words = split(*text, " ");
  rank.threads[*id] = {number_in(words, 0) / 1e9, number_in(words, 1) / 1e9};
  CPU_OR(&rank.allowed_cpus, &rank.allowed_cpus, &allowed);
}

double read_waiting_clock(const WatchedRank& watched_rank) {
  const auto clock =
      read_marked<protocol::WaitingClock>(watched_rank.pid, watched_rank.waiting_clock);
  return clock ? to_seconds(clock->waited) : 0;
}

void read_clocks(const WatchedRank& watched_rank, Counters& counters) {
  counters.waited[watched_rank.pid] = read_waiting_clock(watched_rank);
  clockid_t clock{};
  timespec ran{};
  if (clock_getcpuclockid(watched_rank.pid, &clock) == 0 && clock_gettime(clock, &ran) == 0)
    counters.ran[watched_rank.pid] = to_seconds(to_duration(ran));
}

Counters::OfRank read_rank(int pid, const Counters::OfRank* before) {
  Counters::OfRank rank{.read_at = Clock::now()};
  const std::string directory = fmt::format("/proc/{}/", pid);
  std::error_code gone;
  std::filesystem::directory_iterator thread(directory + "task", gone);
  for (; !gone && thread != end(thread); thread.increment(gone)) read_thread(*thread, rank);
  const std::string io = read_file(directory + "io").value_or("");
  rank.io_bytes = number_after("read_bytes:", io) + number_after("write_bytes:", io);
  constexpr std::size_t major_faults_field = 12;
  if (const auto stat = image::read_stat(pid))
    rank.major_faults = static_cast<double>(stat->at(major_faults_field));
  if (before == nullptr) return rank;
  const double seconds = to_seconds(rank.read_at - before->read_at);
  rank.io_bytes_per_second = (rank.io_bytes - before->io_bytes) / seconds;
  rank.major_faults_per_second = (rank.major_faults - before->major_faults) / seconds;
  for (const auto& [id, now] : rank.threads) {
    const auto then = before->threads.find(id);
    if (then == before->threads.end()) continue;
    rank.thread_rates.push_back(
        {(now.ran - then->second.ran) / seconds, (now.queued - then->second.queued) / seconds});
  }
  return rank;
}

// A rank that has no rates yet does not wait for its turn.
void read_ranks_in_turn(const Counters& before, Counters& counters) {
  std::multimap<Instant, int> by_age;
  for (const int pid : std::views::keys(counters.waited)) {
    auto& rank = counters.ranks[pid] = before.ranks.contains(pid) ? before.ranks.at(pid) : nullptr;
    by_age.emplace(rank ? rank->read_at : Instant(), pid);
  }
  const std::size_t turn = std::max(ranks_in_turn_min, (by_age.size() + turns_max - 1) / turns_max);
  for (std::size_t count = 0; const int pid : std::views::values(by_age)) {
    auto& rank = counters.ranks[pid];
    if (count++ < turn || !rank || rank->thread_rates.empty())
      rank = std::make_shared<Counters::OfRank>(read_rank(pid, rank.get()));
  }
}

void add_rates(const Counters::OfRank& rank, NodeMetrics& metrics) {
  metrics.io_bytes_per_second += rank.io_bytes_per_second;
  metrics.major_faults_per_second += rank.major_faults_per_second;
  for (const auto [running, queued] : rank.thread_rates) {
    metrics.busy_threads += running + queued >= busy_share_min && running >= queued / 20 ? 1 : 0;
    metrics.busiest = std::max(metrics.busiest, running + queued);
    if (queued > metrics.queued)
      std::tie(metrics.running, metrics.queued) = std::pair(running, queued);
  }
}

// An idle CPU has no steal time, so steal time is compared with the time in which the CPU had work.
void compare_cpus(const Counters& before, const Counters& after, double seconds, double used,
                  NodeMetrics& metrics) {
  double busy = 0;
  double stolen = 0;
  cpu_set_t allowed{};
  for (const auto& [pid, rank] : after.ranks) CPU_OR(&allowed, &allowed, &rank->allowed_cpus);
  for (const int cpu : std::views::keys(after.cpus)) {
    if (!CPU_ISSET(cpu, &allowed) || !before.cpus.contains(cpu)) continue;
    busy += (after.cpus.at(cpu).busy - before.cpus.at(cpu).busy) / seconds;
    stolen += (after.cpus.at(cpu).stolen - before.cpus.at(cpu).stolen) / seconds;
    ++metrics.cpus;
  }
  metrics.other_processes = std::max(busy - used, 0.0) / std::max(metrics.cpus, 1U);
  metrics.stolen = stolen / std::max(busy + stolen, 1.0);
}

double busy_seconds(const Counters& counters) {
  double busy = 0;
  for (const auto& [cpu, times] : counters.cpus) busy += times.busy;
  return busy;
}

double most_network_bytes(const Counters& before, const Counters& after) {
  double most = 0;
  for (const auto& [name, now] : after.network_bytes) {
    const auto then = before.network_bytes.find(name);
    if (then == before.network_bytes.end()) continue;
    most = std::max({most, now.first - then->second.first, now.second - then->second.second});
  }
  return most;
}

}  // namespace

Counters read_counters(std::span<const WatchedRank> watched_ranks, const Counters& before) {
  Counters counters{.read_at = Clock::now()};
  read_cpus(counters);
  read_interfaces(counters);
  for (const WatchedRank& watched_rank : watched_ranks) read_clocks(watched_rank, counters);
  read_ranks_in_turn(before, counters);
  counters.io_stalled = read_pressure("/proc/pressure/io");
  counters.memory_stalled = read_pressure("/proc/pressure/memory");
  return counters;
}

NodeMetrics metrics_between(const Counters& before, const Counters& after) {
  const double seconds = to_seconds(after.read_at - before.read_at);
  NodeMetrics metrics{.waiting = 1,
                      .io_pressure = (after.io_stalled - before.io_stalled) / seconds,
                      .memory_pressure = (after.memory_stalled - before.memory_stalled) / seconds};
  for (const auto& [pid, waited] : after.waited) {
    if (!before.waited.contains(pid)) continue;
    metrics.waiting = std::clamp((waited - before.waited.at(pid)) / seconds, 0.0, metrics.waiting);
  }
  double used = 0;
  for (const auto& [pid, ran] : after.ran)
    used += before.ran.contains(pid) ? (ran - before.ran.at(pid)) / seconds : 0;
  for (const auto& [pid, rank] : after.ranks) add_rates(*rank, metrics);
  compare_cpus(before, after, seconds, used, metrics);
  metrics.other_cpus = std::max((busy_seconds(after) - busy_seconds(before)) / seconds - used, 0.0);
  metrics.network_bytes_per_second = most_network_bytes(before, after) / seconds;
  return metrics;
}

}  // namespace ferry::agent
