// A host's access to the GuestState of a stopped process.
#pragma once

#include <optional>

#include "image/file_ids/guest_state.h"
#include "image/file_ids/id_map.h"
#include "image/process.h"
#include "image/trace/remote_memory.h"

namespace ferry::image {

class GuestMemory {
 public:
  // Nothing if the process has no GuestState.
  static std::optional<GuestMemory> find(const RemoteMemory& memory);

  const FileUsage& usage() const { return usage_; }
  Result<std::vector<SeenFile>> first_on_each_device() const;
  Result<std::vector<SeenFile>> seen_files() const;  // the newest first
  Result<std::vector<PendingPath>> pending_paths() const;
  Result<IdMap> read_map(const FreeMemory& free_memory = {}) const;  // fails if it does not fit

  Result<> write_table(ByteView table) const;
  Result<> write_cpus(std::span<const int> of_last_host, std::span<const int> present) const;

 private:
  GuestMemory(const RemoteMemory& memory, FileUsage usage) : memory_(&memory), usage_(usage) {}

  const RemoteMemory* memory_;
  FileUsage usage_;
};

// The bytes of an IdTable.
Result<Bytes> encode_id_table(const IdMap& map, Duration revalidate_until);
IdMap decode_id_table(std::string_view table);  // that of a rank that has not moved, if it is empty

// Whether the dynamic loader is at work, and has not yet started ferry's library. The process has
// then read numbers of this host's files that nothing would translate.
bool is_loading_guest(const RemoteMemory& memory);

}  // namespace ferry::image
