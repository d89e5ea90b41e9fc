#include "image/threads/cpu_history.h"

#include <memory>
#include <ranges>

namespace ferry::image {
namespace {

template <class Entry, std::size_t size>
std::vector<Entry> entries_in_use(const std::array<Entry, size>& list, auto id) {
  return {list.begin(), std::ranges::find(list, 0, id)};
}

template <class Entry, std::size_t size>
void copy_what_fits(const std::vector<Entry>& entries, std::array<Entry, size>& list) {
  std::ranges::copy(entries | std::views::take(size), list.begin());
}

}  // namespace

Result<CpuHistory> load_cpu_history(const RemoteMemory& memory) {
  const auto times = std::make_unique<CpuTimes>();
  FERRY_TRY(memory.read(stub::cpu_times, std::as_writable_bytes(std::span(times.get(), 1))));
  return CpuHistory{times->moves,
                    times->total,
                    times->own,
                    times->children,
                    entries_in_use(times->moved_children, &CpuTimes::OfChild::pid),
                    entries_in_use(times->threads, &CpuTimes::OfThread::id),
                    entries_in_use(times->processes, &CpuTimes::OfProcess::id)};
}

Result<> store_cpu_history(const RemoteMemory& memory, const CpuHistory& history) {
  const auto times = std::make_unique<CpuTimes>();
  times->mark = CpuTimes::valid;
  times->moves = history.moves;
  times->total = history.total;
  times->own = history.own;
  times->children = history.children;
  copy_what_fits(history.moved_children, times->moved_children);
  copy_what_fits(history.threads, times->threads);
  copy_what_fits(history.processes, times->processes);
  return memory.store(stub::cpu_times, *times);
}

}  // namespace ferry::image
