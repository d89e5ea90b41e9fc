#include "rank/mpi/send_copies.h"

#include <algorithm>
#include <string>
#include <thread>
#include <utility>

#include "base/bytes.h"
#include "rank/endpoint.h"
#include "rank/mpi/sessions.h"

namespace ferry::rank::mpi {
namespace {

// What a copy counts for, beside its data. On a communicator of one rank MPICH ends no send before
// its receive, so there it must be no more than the program has allowed for: MPI_BSEND_OVERHEAD.
std::int64_t request_bytes_on(Handle communicator) {
  constexpr std::int64_t estimate = kibibyte;
  constexpr std::int64_t overhead_min = 64;
  int size = 0;
  int is_between_groups = 0;
  FERRY_MPI(_Comm_size, communicator, &size);
  if (size == 1) FERRY_MPI(_Comm_test_inter, communicator, &is_between_groups);
  return size == 1 && is_between_groups == 0 ? overhead_min : estimate;
}

// Another thread may yet receive, and a session's ranks cannot be looked up in the world.
bool can_judge_waits() {
  constexpr int thread_multiple_min = 3;
  int level = 0;
  return !has_open_session() && one_sided::take_over_windows() &&
         FERRY_MPI(_Query_thread, &level) == 0 && level < thread_multiple_min;
}

Rank rank_in_job(int peer, Handle communicator) {
  int is_between_groups = 0;
  FERRY_MPI(_Comm_test_inter, communicator, &is_between_groups);
  Handle own = 0;
  Handle all = 0;
  int rank = 0;
  is_between_groups != 0 ? FERRY_MPI(_Comm_remote_group, communicator, &own)
                         : FERRY_MPI(_Comm_group, communicator, &own);
  FERRY_MPI(_Comm_group, one_sided::library.world, &all);
  FERRY_MPI(_Group_translate_ranks, own, 1, &peer, all, &rank);
  FERRY_MPI(_Group_free, &own);
  FERRY_MPI(_Group_free, &all);
  return rank;
}

// Neither spelling of MPI_BUFFER_AUTOMATIC.
bool is_memory(const void* buffer) {
  const auto address = reinterpret_cast<std::intptr_t>(buffer);
  return address != 2 && address >= 0;
}

template <class Count>
struct Calls {
  explicit Calls(const std::string& suffix)
      : pack_size(
            find_next<int(Count, Handle, Handle, Count*)>(("PMPI_Pack_size" + suffix).c_str())),
        pack(find_next<Pack>(("PMPI_Pack" + suffix).c_str())),
        send(find_next<Send>(("PMPI_Isend" + suffix).c_str())) {}

  using Pack = int(const void*, Count, Handle, void*, Count, Count*, Handle);
  using Send = int(const void*, Count, Handle, int, int, Handle, Handle*);
  int (*pack_size)(Count, Handle, Handle, Count*);
  Pack* pack;
  Send* send;
};

}  // namespace

void SendCopies::attach(Handle owner, const void* buffer, std::int64_t bytes) {
  const Lock lock(mutex_);
  attached_[owner] = {buffer, bytes};
}

void SendCopies::detach(Handle owner) {
  Lock lock(mutex_);
  attached_.erase(owner);
  while (attached_.empty() && !copies_.empty()) wait_a_little(lock);
}

void SendCopies::detach_all() {
  Lock lock(mutex_);
  attached_.clear();
  while (!copies_.empty()) wait_a_little(lock);
}

void SendCopies::await_sends(std::optional<Handle> communicator) {
  // Of an int, only the lower half is defined.
  const auto is_awaited = [&](const Copy& copy) {
    return !communicator || static_cast<int>(copy.communicator - *communicator) == 0;
  };
  Lock lock(mutex_);
  while (std::ranges::any_of(copies_, is_awaited)) wait_a_little(lock);
}

// The messages that a correct program has not yet received fit its buffers. All others end by
// themselves, so a wait for room beyond that ends too.
std::optional<std::int64_t> SendCopies::memory_bytes_max() const {
  if (attached_.empty()) return std::nullopt;
  std::int64_t sum = 16 * mebibyte;
  for (const auto& [owner, attached] : attached_) {
    const auto [buffer, bytes] = attached;
    if (!is_memory(buffer)) return std::nullopt;
    sum += 2 * bytes;
  }
  return sum;
}

bool SendCopies::has_ended(Copy& copy) {
  Status status{};
  int ended = 0;
  FERRY_MPI(_Test, &copy.request, &ended, status.data());
  if (ended == 0) return false;
  memory_bytes_ -= copy.memory_bytes;
  overflow_.restart();
  return true;
}

// Any communicator but the present call's, and the world, may have been freed.
bool SendCopies::waits_for_ever(Handle communicator) {
  using one_sided::library;
  if (!overflow_.is_due(Clock::now()) || !can_judge_waits()) return false;
  std::set<std::pair<Handle, int>> peers;
  for (const Copy& copy : copies_) peers.emplace(library.handle(copy.communicator), copy.peer);
  std::set<Rank> receivers;
  for (const auto& [handle, peer] : peers) {
    if (handle != library.handle(communicator) && handle != library.world) return false;
    receivers.insert(rank_in_job(peer, handle));
  }
  return overflow_.waits_for_ever(receivers);
}

// There must be a copy. Only the first test may sleep.
void SendCopies::wait_a_little(Lock& lock) {
  if (has_ended(copies_.front())) copies_.pop_front();
  note_test_entered();
  copies_.remove_if([this](Copy& copy) { return has_ended(copy); });
  note_test_returned();
  lock.unlock();
  std::this_thread::yield();
  lock.lock();
}

std::optional<int> SendCopies::send(const Message& message) {
  static const bool has_large_counts = find_next_symbol("PMPI_Pack_size_c") != nullptr;
  return has_large_counts ? send_counted<std::int64_t>(message, "_c")
                          : send_counted<int>(message, "");
}

template <class Count>
std::optional<int> SendCopies::send_counted(const Message& message, const char* suffix) {
  static const Calls<Count> calls(suffix);
  const auto& [buffer, count, type, peer, tag, communicator] = message;
  Count bytes = 0;
  if (const int error = calls.pack_size(static_cast<Count>(count), type, communicator, &bytes))
    return error;
  const std::int64_t request_bytes = request_bytes_on(communicator);

  Lock lock(mutex_);
  note_test_entered();
  while (!copies_.empty() && has_ended(copies_.front())) copies_.pop_front();
  note_test_returned();
  for (overflow_.restart();; wait_a_little(lock)) {
    const std::optional<std::int64_t> bytes_max = memory_bytes_max();
    if (!bytes_max || bytes < 0 || bytes + request_bytes > *bytes_max) return std::nullopt;
    if (memory_bytes_ + bytes + request_bytes <= *bytes_max) break;
    if (waits_for_ever(communicator)) {
      constexpr int buffer_error = 1;  // MPI_ERR_BUFFER in every library
      lock.unlock();
      FERRY_MPI(_Comm_call_errhandler, communicator, buffer_error);
      return buffer_error;
    }
  }

  Copy copy{std::make_unique_for_overwrite<std::byte[]>(bytes), bytes + request_bytes, communicator,
            peer};
  Count packed = 0;
  int error = calls.pack(buffer, static_cast<Count>(count), type, copy.data.get(), bytes, &packed,
                         communicator);
  if (error == 0)
    error =
        calls.send(copy.data.get(), packed, packed_type_, peer, tag, communicator, &copy.request);
  if (error == 0) memory_bytes_ += copies_.emplace_back(std::move(copy)).memory_bytes;
  return error;
}

}  // namespace ferry::rank::mpi
