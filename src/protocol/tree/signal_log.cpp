#include "protocol/tree/signal_log.h"

#include <algorithm>
#include <csignal>

namespace ferry::protocol::tree {
namespace {

using Series = SignalLog::Series;

struct Sent {
  Incarnation launcher = 0;
  int number = 0;
};

bool is_job_control(int number) {
  return number == SIGSTOP || number == SIGCONT;
}

Sent last_job_control(const SignalLog& log) {
  Sent last;
  for (const Series& each : log.series) {
    for (const int number : each.latest) {
      if (is_job_control(number)) last = {each.launcher, number};
    }
  }
  return last;
}

// A launcher that a full log has dropped has no news for it.
std::uint64_t count_news(const Series& heard, const SignalLog& log) {
  if (log.series.size() >= SignalLog::launchers_max && heard.launcher < log.series.front().launcher)
    return 0;
  return heard.count - std::min(heard.count, log.count_of(heard.launcher));
}

Series& find_or_add(std::vector<Series>& series, Incarnation launcher) {
  const auto known = std::ranges::find(series, launcher, &Series::launcher);
  if (known != series.end()) return *known;
  if (series.size() >= SignalLog::launchers_max) series.erase(series.begin());
  return *series.insert(std::ranges::lower_bound(series, launcher, {}, &Series::launcher),
                        Series{.launcher = launcher});
}

}  // namespace

void SignalLog::append(Incarnation launcher, int number) {
  Series& own = find_or_add(series, launcher);
  if (own.latest.size() >= kept_max) own.latest.erase(own.latest.begin());
  own.latest.push_back(static_cast<std::uint8_t>(number));
  ++own.count;
}

bool SignalLog::merge(const SignalLog& other) {
  bool has_news = false;
  for (const Series& heard : other.series) {
    if (count_news(heard, *this) == 0) continue;
    find_or_add(series, heard.launcher) = heard;
    has_news = true;
  }
  return has_news;
}

std::uint64_t SignalLog::count_of(Incarnation launcher) const {
  const auto known = std::ranges::find(series, launcher, &Series::launcher);
  return known != series.end() ? known->count : 0;
}

std::vector<int> SignalLog::since(const SignalLog& seen) const {
  std::vector<int> numbers;
  for (const Series& each : series) {
    const auto unseen = std::min<std::uint64_t>(count_news(each, seen), each.latest.size());
    if (unseen == 0) continue;
    const bool is_overruled = last_job_control(seen).launcher > each.launcher;
    std::copy_if(each.latest.end() - static_cast<std::ptrdiff_t>(unseen), each.latest.end(),
                 std::back_inserter(numbers),
                 [=](int number) { return !is_overruled || !is_job_control(number); });
  }
  return numbers;
}

std::optional<Incarnation> SignalLog::stopped_by() const {
  const auto [launcher, number] = last_job_control(*this);
  return number == SIGSTOP ? std::optional(launcher) : std::nullopt;
}

}  // namespace ferry::protocol::tree
