// The copy of their local files that the ranks of one LocalOffer share. Each rank's thread may call
// it. It is removed with its last owner, unless one has called commit().
#pragma once

#include <mutex>

#include "image/file_ids/restore.h"
#include "image/local/arrival.h"
#include "image/local/parted.h"
#include "image/process.h"

namespace ferry::image {

class LocalCopy {
 public:
  static std::shared_ptr<LocalCopy> find_or_add(std::uint64_t id, local::Scope scope);
  explicit LocalCopy(const local::Scope& scope);

  Result<> receive(Stream& stream, FreeMemory free_memory,
                   const local::Arrival::OnNewStore& on_new_store);
  // For each wave of a parted group: before the first one's receive(), or in place of a later
  // one's.
  void note_wave(std::span<const local::PartedRank> ranks);
  Result<> receive_again(Stream& stream, std::uint64_t free_memory_bytes);
  Result<> mount_for(int pid);

  using CopiedFiles = std::shared_ptr<const std::vector<local::CopiedFile>>;
  Result<CopiedFiles> copied_files();  // an error unless the last pass has come
  std::optional<local::PartedCopy> parted()
      const;  // after copied_files(); it never waits for a disk
  std::set<std::string> warnings();

  // As local::Arrival's. Only the first call of each has an effect.
  Result<> sync();
  Result<> activate();
  std::shared_ptr<local::Store> commit();
  std::optional<local::LeftHost> left_host();

  std::shared_ptr<OwnRules> own_rules() const { return own_rules_; }

 private:
  const std::shared_ptr<OwnRules> own_rules_ = std::make_shared<OwnRules>();
  std::mutex mutex_;
  FreeMemory free_memory_;  // of the pass that is under way
  local::Arrival arrival_;
  mutable std::mutex parted_mutex_;  // for `parted_`; it is taken after `mutex_`
  local::PartedCopy parted_;         // has no ranks unless the group is parted
  CopiedFiles copied_files_;
  std::optional<Result<>> synced_;
  std::optional<Result<>> activated_;
  std::optional<std::shared_ptr<local::Store>> store_;
};

}  // namespace ferry::image
