// Moving a process: a Departure on the old host sends it to an Arrival on the new one.
//
// All calls block, so hosts make them on a worker thread, one after another, and cut them short by
// cancelling the streams. Errors are fit to show a user as the reason for a refusal or an abort.
#pragma once

#include <atomic>

#include "base/loss.h"
#include "base/stream.h"
#include "image/process.h"

namespace ferry::image {

// What a process needs of its next host.
struct Manifest {
  std::uint64_t memory_bytes = 0;
  Bytes requirements;  // CPU, kernel, programs, libraries and files, for Arrival::prepare
};

// One or more, between the same two hosts and in the same order at both ends.
using Streams = std::span<const std::unique_ptr<Stream>>;

// Shared between a pre-copy and another thread, which oversees it.
struct Headway {
  std::atomic<std::uint64_t> unsent_bytes = 0;  // roughly what a freeze would have to send now
  std::atomic<bool> cut_short = false;
};

class Departure {
 public:
  explicit Departure(Process& process, AcceptedLosses accepted = {});
  ~Departure();  // kills the process if it is still frozen

  // While the process runs. An error names what cannot move.
  Result<Manifest> inspect();

  // While the process still runs: sends what is likely to stay unchanged, for as long as that pays
  // and is not cut short. Without tracking, which older kernels lack anyway, the freeze has to read
  // all those pages once more.
  enum class Tracking : bool { off, if_possible };
  Result<> send_ahead(Streams streams, Headway& headway, Tracking tracking);

  // Stops every thread, and gives up if one is stuck for seconds or starved for a minute. After an
  // error the process runs.
  Result<> freeze();

  // The frozen process. When this returns, the streams are free for the host's own use.
  Result<> send(Streams streams);

  // After an abort at any point: the process goes on as if nothing had happened. After a commit the
  // host drops the Process instead, which also lets go of its file locks.
  void thaw();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Until release() the process has no effect outside itself, and dropping this leaves no trace.
class Arrival {
 public:
  // Checks the manifest against this host and gets ready. An error names what does not fit.
  static Result<std::unique_ptr<Arrival>> prepare(const Manifest& manifest, Berth berth);
  ~Arrival();

  int pid() const;
  std::string warning() const;  // all that prepare() and receive() have warned of, or empty

  // Verifies and rebuilds the whole process, still frozen: whatever can fail, fails here.
  Result<> receive(Streams streams);

  // Between receive() and release(): false if the process has been killed.
  bool is_whole() const;

  // Gives the files that have travelled their names. For when the commit has been granted, and the
  // host has not yet accepted it: a failure can still abort the move, and a crash cannot leave a
  // copy under its name while the process runs on at its source.
  Result<> publish();

  // After publish() and the commit: takes the locks, and lets the threads go. It waits for locks
  // that the source's copy still holds, so the source must be told to drop that first.
  Result<std::unique_ptr<Process>> release();

  struct State;
  explicit Arrival(std::unique_ptr<State> state);

 private:
  std::unique_ptr<State> state_;
};

}  // namespace ferry::image
