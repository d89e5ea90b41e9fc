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
  constexpr std::size_t entries_max = (stub::parking - stub::call_table) / sizeof(Entry) - 1;
  std::vector<Entry> entries = std::exchange(entries_, {});
  const std::vector<std::string> purposes = std::exchange(purposes_, {});
  if (data_.size() > stub::call_table - stub::call_data) {
    return fail("it has too many descriptors, threads, timers or queued signals");
  }
  FERRY_TRY(tracee_.memory().write(stub::call_data, data_));
  for (std::size_t first = 0; first < entries.size(); first += entries_max) {
    const std::size_t count = std::min(entries_max, entries.size() - first);
    FERRY_TRY(run_some({&entries[first], count}, {&purposes[first], count}));
  }
  FERRY_TRY(tracee_.memory().read(stub::call_data, data_));
  results_.clear();
  for (const Entry& entry : entries) results_.push_back(entry.result);
  return results_.empty() ? 0 : results_.back();
}

Result<> Calls::run_some(std::span<Entry> entries, std::span<const std::string> purposes) {
  static_assert(sizeof(Entry) == 72, "the stub steps through the table");
  const RemoteMemory& memory = tracee_.memory();
  const Address end = stub::call_table + entries.size_bytes();
  FERRY_TRY(memory.write(stub::call_table, std::as_bytes(entries)));
  FERRY_TRY(memory.store(end, Entry{}));
  const Address reached = FERRY_TRY(tracee_.run_calls(thread_));
  if (reached == end) return memory.read(stub::call_table, std::as_writable_bytes(entries));
  const auto error_number = static_cast<int>(-FERRY_TRY(memory.load<Entry>(reached)).result);
  const std::string hint = mapping_limit_hint(tracee_.pid(), error_number);
  return fail_errno("cannot {}{}", purposes[(reached - stub::call_table) / sizeof(Entry)], hint);
}

}  // namespace ferry::image
