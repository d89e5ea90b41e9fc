// Captures file locks at the source. lock_handover.h has the destination's part. An exclusive lock
// is only a shared one while it changes hosts. So a process is moved outside its critical sections
// where possible, and never while another process waits for its lock.
#pragma once

#include <functional>
#include <set>

#include "image/descriptors/descriptor.h"
#include "image/trace/calls.h"

namespace ferry::image {

// Tells a file system that keeps its locks within this host from all others. Zero for a file
// server.
std::uint64_t lock_scope(int pid, int descriptor);

Result<> check_no_lease(std::string_view fdinfo, std::string_view name);
Result<std::vector<Lock>> capture_locks(const FdInfo& seen);

using ReadLockList = std::function<Result<std::string>()>;
Result<std::string> read_proc_locks();

// The files whose locks some process waits for, as the list names them: "00:13:11691".
Result<std::set<std::string>> awaited_files(const ReadLockList& read_list);

// A lock from flock or F_OFD_SETLK outlives its descriptor for as long as the file is mapped, and
// no call can give it back to the mapping. Only for a frozen process, because the check is slow.
Result<> check_no_lock_through_mapping(int pid, const std::vector<File>& mapped,
                                       const std::vector<Descriptor>& descriptors,
                                       const ReadLockList& read_list = read_proc_locks);

enum class Locking { none, lasting, passing };

// Distinguishes the exclusive locks that a process keeps, as HDF5 does, from the locks of a
// critical section.
class LockWatch {
 public:
  // While the process runs. Takes some milliseconds if it holds a lock.
  void observe(std::span<const int> pids);
  Locking locking_of(std::span<const int> pids) const;

  struct Held {
    std::string file;
    std::string lock_terms;
    bool writes_a_part = false;
    bool operator==(const Held&) const = default;
  };

 private:
  std::vector<Held> lasting_;
};

// `type` is F_RDLCK, F_WRLCK or F_UNLCK. The call does not wait.
void add_lock_call(Calls& calls, int number, const Lock& lock, short type);
Result<> set_lock(Tracee& tracee, int number, const Lock& lock, short type);

// Turns the exclusive locks into shared ones, and releases those whose descriptors cannot hold a
// shared lock. Returns whether any has become shared.
Result<bool> downgrade_visible_locks(Tracee& frozen, const std::vector<Descriptor>& descriptors);

// Releases the locks, and is complete when it returns. Killing the process would be slow, and an
// NFS client reports that to its server only later. Returns false if there was nothing to release.
Result<bool> release_visible_locks(Tracee& frozen, const std::vector<Descriptor>& descriptors);

// Whether some process on this machine waits for one of its exclusive locks. Asking can take 0.1 s.
Result<bool> has_contended_lock(std::span<const int> pids);

}  // namespace ferry::image
