#include "image/trace/calls.h"

#include "image/proc.h"

namespace ferry::image {

Address Calls::place_bytes(ByteView bytes) {
  const Address address = stub::call_data + data_.size();
  data_.insert(data_.end(), bytes.begin(), bytes.end());
  data_.resize((data_.size() + 7) / 8 * 8);
  return address;
}

Address Calls::place_text(const std::string& text) {
  return place_bytes(as_bytes({text.c_str(), text.size() + 1}));
}

Result<std::uint64_t> Calls::run() {
  std::vector<Entry> entries = std::exchange(entries_, {});
  const std::vector<std::string> purposes = std::exchange(purposes_, {});
  const Address data_end = stub::call_data + data_.size();
  if (data_end > stub::parking) {
    return fail("it has too many descriptors, threads, timers or queued signals");
  }
  const Range more{stub::more_call_data,
                   std::max(data_end, stub::more_call_data) - stub::more_call_data};
  if (more.size > 0) FERRY_TRY(tracee_.map_memory(more));
  const Result<> outcome = run_all(entries, purposes);
  if (more.size > 0) FERRY_TRY(tracee_.unmap_memory(more));
  FERRY_TRY(outcome);
  results_.clear();
  for (const Entry& entry : entries) results_.push_back(entry.result);
  return results_.empty() ? 0 : results_.back();
}

Result<> Calls::run_all(std::span<Entry> entries, std::span<const std::string> purposes) {
  constexpr std::size_t entries_max = (stub::call_data - stub::call_table) / sizeof(Entry) - 1;
  FERRY_TRY(tracee_.memory().write(stub::call_data, data_));
  has_ended_early_ = false;
  for (std::size_t first = 0; first < entries.size() && !has_ended_early_; first += entries_max) {
    const std::size_t count = std::min(entries_max, entries.size() - first);
    FERRY_TRY(run_some(entries.subspan(first, count), purposes.subspan(first, count)));
  }
  return tracee_.memory().read(stub::call_data, data_);
}

Result<> Calls::run_some(std::span<Entry> entries, std::span<const std::string> purposes) {
  static_assert(sizeof(Entry) == 72, "the stub steps through the table");
  const RemoteMemory& memory = tracee_.memory();
  const Address end = stub::call_table + entries.size_bytes();
  FERRY_TRY(memory.write(stub::call_table, std::as_bytes(entries)));
  FERRY_TRY(memory.store(end, Entry{}));
  const Address reached = FERRY_TRY(tracee_.run_calls(thread_));
  const std::size_t index = (reached - stub::call_table) / sizeof(Entry);
  has_ended_early_ = index < entries.size() && entries[index].ends_run == Outcome::success;
  if (reached == end || has_ended_early_)
    return memory.read(stub::call_table, std::as_writable_bytes(entries));
  const auto error_number = static_cast<int>(-FERRY_TRY(memory.load<Entry>(reached)).result);
  const std::string hint = mapping_limit_hint(tracee_.pid(), error_number);
  return fail_errno("cannot {}{}", purposes[index], hint);
}

}  // namespace ferry::image
