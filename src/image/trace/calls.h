// System calls for a thread of a tracee to make. They go in batches, since on a busy machine each
// switch between tracer and tracee can cost a time slice.
#pragma once

#include <sys/syscall.h>

#include <array>

#include "image/trace/tracee.h"

namespace ferry::image {

class Calls {
 public:
  Calls(Tracee& tracee, int thread) : tracee_(tracee), thread_(thread) {}
  explicit Calls(Tracee& tracee) : Calls(tracee, tracee.pid()) {}

  // If the call fails, run() skips the rest and says "cannot PURPOSE".
  template <class... Arguments>
  void add(std::string purpose, long number, Arguments... arguments) {
    entries_.push_back({number, {static_cast<std::uint64_t>(arguments)...}});
    purposes_.push_back(std::move(purpose));
  }

  // A call whose failure does no harm.
  template <class... Arguments>
  void attempt(long number, Arguments... arguments) {
    add("", number, arguments...);
    attempt_last();
  }

  void attempt_last() { entries_.back().ends_run = Outcome::neither; }

  // The last call may fail. If it does not, run() skips the rest.
  void end_if_last_succeeds() { entries_.back().ends_run = Outcome::success; }
  bool has_ended_early() const { return has_ended_early_; }

  // Copies an argument, or room for an answer, to where the calls can reach it.
  Address place_bytes(ByteView bytes);
  Address place_text(const std::string& text);
  template <class T>
  Address place(const T& value) {
    return place_bytes(std::as_bytes(std::span(&value, 1)));
  }

  // Makes the calls added since the last run, and returns the last one's result.
  Result<std::uint64_t> run();

  // The result of the call with that index in the last run. An error is a negated errno.
  std::int64_t result(std::size_t index) const { return results_.at(index); }

  // Reads what the calls have written into a value that was placed.
  template <class T>
  T fetch(Address address) const {
    T value;
    std::memcpy(&value, &data_.at(address - stub::call_data), sizeof value);
    return value;
  }

 private:
  enum class Outcome : std::int64_t { success = -1, failure = 0, neither = 1 };  // as in the stub

  struct Entry {
    long number = -1;
    std::array<std::uint64_t, 6> arguments{};
    Outcome ends_run = Outcome::failure;
    std::int64_t result = 0;
  };

  Result<> run_all(std::span<Entry> entries, std::span<const std::string> purposes);
  Result<> run_some(std::span<Entry> entries, std::span<const std::string> purposes);

  Tracee& tracee_;
  int thread_;
  std::vector<Entry> entries_;
  std::vector<std::string> purposes_;
  std::vector<std::int64_t> results_;
  Bytes data_;
  bool has_ended_early_ = false;
};

}  // namespace ferry::image
