#include "image/destination/local_copy.h"

#include <map>

#include "image/wire.h"

namespace ferry::image {

std::shared_ptr<LocalCopy> LocalCopy::find_or_add(std::uint64_t id, local::Scope scope) {
  scope.copy = id;
  static std::mutex mutex;
  static std::map<std::uint64_t, std::weak_ptr<LocalCopy>> copies;
  const std::scoped_lock lock(mutex);
  std::erase_if(copies, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<LocalCopy> copy = copies[id].lock();
  if (!copy) copies[id] = copy = std::make_shared<LocalCopy>(scope);
  return copy;
}

LocalCopy::LocalCopy(const local::Scope& scope)
    : arrival_(scope, [this] { return free_memory_ ? free_memory_() : UINT64_MAX; }),
      parted_{scope.copy} {}

Result<> LocalCopy::receive(Stream& stream, FreeMemory free_memory,
                            const local::Arrival::OnNewStore& on_new_store) {
  const std::scoped_lock lock(mutex_);
  if (arrival_.is_complete()) return fail("the source has sent local files after the last pass");
  free_memory_ = std::move(free_memory);
  FERRY_TRY(arrival_.receive(stream, on_new_store));
  return arrival_.is_complete() ? send_message(stream, true) : Result<>();
}

void LocalCopy::note_wave(std::span<const local::PartedRank> ranks) {
  const std::scoped_lock lock(parted_mutex_);
  parted_.ranks.insert(parted_.ranks.end(), ranks.begin(), ranks.end());
}

Result<> LocalCopy::receive_again(Stream& stream, std::uint64_t free_memory_bytes) {
  const std::scoped_lock lock(mutex_);
  if (!store_) return fail("the first wave of its group has not arrived");
  copied_files_.reset();
  FERRY_TRY(arrival_.receive_again(stream, free_memory_bytes));
  return send_message(stream, true);
}

std::optional<local::PartedCopy> LocalCopy::parted() const {
  const std::scoped_lock lock(parted_mutex_);
  return parted_.ranks.empty() ? std::nullopt : std::optional(parted_);
}

Result<> LocalCopy::mount_for(int pid) {
  std::unique_lock lock(mutex_);
  const auto mount = arrival_.mounter();
  lock.unlock();
  return mount(pid);
}

Result<LocalCopy::CopiedFiles> LocalCopy::copied_files() {
  const std::scoped_lock lock(mutex_);
  if (!arrival_.is_complete()) return fail_transient("its local files have not all arrived");
  if (!copied_files_)
    copied_files_ = std::make_shared<std::vector<local::CopiedFile>>(arrival_.copied_files());
  const std::scoped_lock parted_lock(parted_mutex_);
  return parted_.files = copied_files_;
}

std::set<std::string> LocalCopy::warnings() {
  const std::scoped_lock lock(mutex_);
  return arrival_.warnings();
}

Result<> LocalCopy::sync() {
  const std::scoped_lock lock(mutex_);
  if (!synced_) synced_ = arrival_.sync();
  return *synced_;
}

Result<> LocalCopy::activate() {
  const std::scoped_lock lock(mutex_);
  if (!activated_) activated_ = arrival_.activate();
  return *activated_;
}

std::optional<local::LeftHost> LocalCopy::left_host() {
  const std::scoped_lock lock(mutex_);
  return arrival_.left_host();
}

std::shared_ptr<local::Store> LocalCopy::commit() {
  const std::scoped_lock lock(mutex_);
  if (!store_) store_ = arrival_.commit();
  return *store_;
}

}  // namespace ferry::image
