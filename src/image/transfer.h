// Moving a process: a Checkpointer on the old host sends it to a Restorer on the new one.
//
// All calls block, so hosts make them on a worker thread, one after another, and cut them short by
// cancelling the streams. Errors are fit to show a user as the reason for a refusal or an abort.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "base/loss.h"
#include "base/stream.h"
#include "image/files/file.h"
#include "image/files/fuse_mounts.h"
#include "image/files/nfs_writers.h"
#include "image/host_survey.h"
#include "image/process.h"
#include "image/source/local_files.h"

namespace ferry::image {

// What a process needs of its next host.
struct Manifest {
  std::uint64_t memory_bytes = 0;
  Bytes requirements;  // CPU, kernel, programs, libraries and files, for Restorer::prepare
  Instant made_at = Clock::now();    // by this host's clock, and never earlier than it was
  std::uint64_t bytes_for_disk = 0;  // of memory_bytes: copied as pages, and then in no memory
};

// One or more streams between the same two hosts, in the same order at both ends.
using Streams = std::span<const std::unique_ptr<Stream>>;

// Shared between a pre-copy and another thread, which oversees it.
struct PrecopyProgress {
  std::atomic<std::uint64_t> unsent_bytes = 0;  // roughly what a freeze would have to send now
  std::atomic<std::uint64_t> hot_bytes = 0;     // of those, what the process was seen to write
  std::atomic<bool> cut_short = false;
  std::atomic<bool> started = false;  // stays false for a process too small to be worth a pre-copy
  std::atomic<bool> dirty_tracking = false;
  std::atomic<std::uint64_t> unchanged_bytes = 0;  // roughly what a freeze would not even read

  // The rest is for a chase.
  std::atomic<bool> chases_until_cut_short = false;  // or else it ends once it has caught up
  std::atomic<bool> has_caught_up = false;           // as far as it can
  std::atomic<double> written_bytes_per_second = 0;
  std::atomic<double> sent_bytes_per_second = 0;  // while there were pages to send
};

// In their order. The process is stopped at the first and at the last two.
enum class ReplayStep : std::uint8_t { snapshot, twin_start, twin_running, twin_wait, comparison };

class SnapshotBuffers;

struct TwinOptions {
  std::uint64_t control = 0;         // the address of the library's replay::Control
  std::uint64_t log_bytes = 0;       // a power of two
  std::uint64_t expected_bytes = 0;  // of the snapshot
  std::uint64_t buffer_bytes = 0;    // the most that the snapshot may take
  bool has_spare_cpus = false;       // for work that would otherwise slow the ranks
  FreeMemory spare_memory;           // that the snapshot could take now
  std::shared_ptr<SnapshotBuffers> buffers;
  std::function<void()> on_running = [] {};  // the process runs again, after its snapshot
  std::function<void(ReplayStep)> on_step = [](ReplayStep) {};  // may block, for a test
};

// Shared between a replay and the thread that supervises it.
class ReplayProgress {
 public:
  std::atomic<bool> has_started = false;  // the destination has the snapshot
  std::atomic<Duration> lag{};
  std::atomic<std::uint64_t> predicted_bytes = 0;

  // Set by the supervisor, the two limits first.
  std::atomic<Duration> next_call_max{};  // that the freeze waits for the process's next MPI call
  std::atomic<Duration> twin_wait_max{};  // and then for the twin
  std::atomic<bool> end = false;

  // Why there is no twin, or why it has not reached the place of the freeze. Empty until then.
  std::string failure() const {
    const std::scoped_lock lock(mutex_);
    return failure_;
  }
  void set_failure(std::string reason) {
    const std::scoped_lock lock(mutex_);
    failure_ = std::move(reason);
  }

 private:
  mutable std::mutex mutex_;
  std::string failure_;
};

struct LinkRate {
  double bytes_per_second = 0;
  double cpu_seconds_per_byte = 0;  // of this process
};

// In bytes a second. Between a pre-copy and the freeze, to a Restorer that is receiving.
Result<LinkRate> measure_link(Streams streams, std::uint64_t bytes_max, Duration time_max);

// Files that the process's host must ask the other hosts about before the process may leave.
struct SharedFiles {
  std::map<std::string, std::uint64_t> locked;   // paths and inodes, of locks that need a fence
  std::vector<SharedWrite> unlocked_nfs_writes;  // that another process here writes too
  std::vector<FuseUse> fuse_uses;
  bool has_forgotten_writes = false;            // see NfsWriters::may_have_forgotten()
  std::map<std::string, std::string> nameless;  // see nameless_network_files()
};

// What the destination learns from the source about the process's locks.
struct LockNews {
  std::vector<std::string> written_by_other_ranks;  // a change in these files proves nothing
  Duration source_patience{};  // how long the source keeps its locks for the destination
  Duration reader_patience = Duration::max();  // how long a process outside the job may keep one
  std::atomic<bool> source_unlocked = false;   // may be set during Restorer::release()
  std::atomic<bool> is_called_off = false;     // likewise; it then fails if it must wait
};

class GroupMemoryDeparture;

class Checkpointer {
 public:
  explicit Checkpointer(Process& process, AcceptedLosses accepted = {}, FreeMemory free_memory = {},
                        std::shared_ptr<const LocalFiles> local_files = {});
  ~Checkpointer();  // kills the process if it is still frozen

  // For inspect(), freeze() and send(). It is used for as long as the caller keeps it.
  void set_survey(const std::shared_ptr<HostSurvey>& survey);

  // Before anything is sent. Processes that are to go on sharing memory need the same one.
  void leave_with(std::shared_ptr<GroupMemoryDeparture> group_memory);

  // While the process runs. An error names what cannot move.
  Result<Manifest> inspect(bool is_dry_run = false);

  // For a dry run, after inspect(): stops the process for a moment, to check what only shows then.
  Result<> try_capture();

  // Stops the process for a moment. An error says why a pre-copy would have no dirty tracking.
  Result<> try_dirty_tracking();

  // If Restorer::lacks_software(), with any method: sends those programs and libraries.
  Result<> send_first(Streams streams);

  // While the process still runs: sends what is likely to stay unchanged, for as long as that pays
  // and is not cut short. Without exact tracking, which older kernels lack, the freeze has to read
  // all those pages once more. For exact tracking, a part of them is briefly resident in a child
  // too.
  enum class Tracking : std::uint8_t { off, inexact, if_possible };
  Result<> send_ahead(Streams streams, PrecopyProgress& precopy_progress, Tracking tracking);

  // In place of send_ahead(), for a process that rewrites its memory more slowly than the streams
  // carry it: sends all of that, each piece just after it was written.
  Result<> chase(Streams streams, PrecopyProgress& precopy_progress);

  // After any pre-copy, while the process runs: sends a snapshot, which a twin runs forward at the
  // destination. A twin that fails is no error, and `progress` tells of it. That must outlive this.
  Result<> start_twin(Streams streams, const TwinOptions& options, ReplayProgress& progress);
  Result<> forward_log();  // to that twin, until ReplayProgress::end is set or the twin has failed

  // Stops every thread, and gives up if one is stuck for seconds or starved for a minute. After an
  // error the process runs.
  Result<> freeze();

  // The first half of freeze(), for a host that stops several processes before it reads any.
  Result<> stop();

  // After try_capture() or freeze(): the sum over the processes of the kernel's mark for the
  // largest child that each has waited for. A child's mark begins at its parent's size.
  std::uint64_t children_marks_bytes() const;

  // After inspect(), and again after freeze(); locks are listed only then.
  SharedFiles shared_files(NfsWriters& writers) const;

  // The frozen process, after any LocalFiles::capture(). When this returns, the streams are free
  // for the host's own use.
  Result<> send(Streams streams);

  // Call this just before the frozen process is dropped. Returns the signals that its image lacks,
  // for Process::deliver() on the new host. Empty if there are none. The copy loses its memory.
  Bytes late_signals();

  // After an abort at any point: the process continues as if nothing had happened. After a commit
  // the host calls unlock() instead, and drops the Process.
  void thaw();

  // Likewise, from any thread, while another call hangs in a file system. That call fails when it
  // returns, and does not stop the process again. No other move of it may begin until then.
  void abandon();

  // True if the frozen process had locks that others can see, and has released them all. It keeps
  // its exclusive ones as shared ones during `await_sharing`, which is for Restorer::share_locks().
  bool unlock(const std::function<void()>& await_sharing = [] {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Until release() the process has no effect outside itself, and destroying the Restorer leaves no
// trace.
class Restorer {
 public:
  // Checks the manifest against this host and gets ready. An error names what does not fit.
  static Result<std::unique_ptr<Restorer>> prepare(const Manifest& manifest,
                                                   HostResources host_resources);
  ~Restorer();

  // For LocalFiles::inspect(). Empty if the process needs no copy of its local files here.
  Bytes disks() const;
  bool lacks_software() const;

  int pid() const;
  std::uint64_t file_memory_bytes() const;  // what its files will take on tmpfs and in memfds
  std::string warning() const;              // all that it has warned of so far, or empty

  // Verifies and rebuilds the whole process, still frozen: whatever can fail, fails here.
  // `room_for_files` limits the first pass of local files, while its memory is only booked.
  Result<> receive(Streams streams, std::uint64_t room_for_files = UINT64_MAX);

  // Between receive() and release(). See Process::block_lock_calls().
  Result<> block_lock_calls(const std::set<std::uint64_t>& inodes);

  // Between receive() and release(): false if the process has been killed.
  bool is_whole() const;

  // Checks its files once more, and marks the copy of its local files as one that may be the only
  // one. Call this when the commit has been granted, but before the host accepts it. A failure can
  // then still abort the move.
  Result<> publish();

  // After the commit, and before release(): waits until it shares the locks that the source has.
  Result<> share_locks(const LockNews& news);

  // After publish() and the commit: takes the remaining locks, and lets the threads go. It waits
  // for locks that the source's copy still holds, so the source must be told to drop that first.
  Result<std::unique_ptr<Process>> release(const LockNews& news = {});
  bool needs_source_locks() const;  // whether release() has any to wait for
  bool may_have_run() const;        // after release() has failed; if not, the move can still abort

  // After release() has failed, if the job must stop: the source removes its own copy.
  void keep_files();

  struct State;
  explicit Restorer(std::unique_ptr<State> state);

 private:
  Result<> receive_and_rebuild(Streams streams);

  std::unique_ptr<State> state_;
};

}  // namespace ferry::image
