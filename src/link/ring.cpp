// A link within a node: a ring of records for each direction, with one writer and one reader.
//
// A record starts on a cache line with a word called its seal. The seal is stored last, and holds
// the record's length and its position in the stream. The reader polls that word. A value that is
// left from an earlier lap holds another position. So nothing has to be cleared, and a small
// message moves one cache line, once. The memory holds no pointer, pid or time, because the two
// ranks share none of them.
#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <utility>

#include "base/mapping_hint.h"
#include "base/packet.h"
#include "link/link.h"
#include "link/source.h"

namespace ferry::link {
namespace {

using Seal = std::uint64_t;

constexpr std::size_t line_bytes = 64;
constexpr std::size_t watched_bytes = 2 * line_bytes;
constexpr std::size_t control_page_bytes = 4 * kibibyte;
constexpr std::size_t ring_bytes_min = 4 * kibibyte;

// Short enough that the reader copies one record out while the writer copies the next in.
constexpr std::size_t record_bytes_max = 16 * kibibyte;

// Moving a cache line between cores takes longer than a message takes through all of ferry, so
// lines are prefetched. Beyond this much of a record, the hardware prefetcher takes over.
constexpr std::size_t prefetch_bytes_max = 2 * kibibyte;

constexpr int seal_length_bits = 16;
static_assert(record_bytes_max < 1 << seal_length_bits);

// Two lines apart, because processors fetch lines in pairs.
struct Control {
  alignas(2 * line_bytes) std::atomic<std::uint64_t> bytes_read;
  alignas(2 * line_bytes) std::atomic<bool> reader_sleeps;
  std::atomic<bool> writer_sleeps;
};

struct Ring {
  Control& control;
  MutableByteView memory;
  std::uint64_t position = 0;  // this side's position, from the start of the link

  MutableByteView up_to_end() const { return memory.subspan(position & (memory.size() - 1)); }

  std::byte* line_at(std::uint64_t where) const { return &memory[where & (memory.size() - 1)]; }

  std::atomic_ref<Seal> seal_at(std::uint64_t where) const {
    return std::atomic_ref(*reinterpret_cast<Seal*>(line_at(where)));
  }

  static Seal seal_for(std::uint64_t where, std::size_t length) {
    return where / line_bytes << seal_length_bits | length;
  }

  // The length of the record that starts there in this lap, or zero if there is none.
  std::size_t length_at(std::uint64_t where) const {
    const Seal length = seal_at(where).load() ^ seal_for(where, 0);
    return length >> seal_length_bits == 0 ? length : 0;
  }

  // The two lines at the position are left out, since the reader is watching them.
  template <bool for_writing>
  void prefetch(std::size_t bytes) const {
    for (std::size_t at = 0; at < std::min(bytes, prefetch_bytes_max); at += line_bytes) {
      __builtin_prefetch(line_at(position + watched_bytes + at), for_writing);
    }
  }
};

constexpr std::size_t record_bytes_for(std::size_t length) {
  return (sizeof(Seal) + length + line_bytes - 1) & ~(line_bytes - 1);
}

Ring ring_in(MutableByteView mapping, std::size_t index) {
  const std::size_t ring_bytes = (mapping.size() - control_page_bytes) / 2;
  return {reinterpret_cast<Control*>(mapping.data())[index],
          mapping.subspan(control_page_bytes + index * ring_bytes, ring_bytes)};
}

// Unlike receive_packet(), this leaves the program's heap alone.
ssize_t receive_with_descriptors(int socket, MutableByteView room,
                                 std::optional<Link::Descriptors>& descriptors) {
  std::array numbers{-1, -1};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof numbers)> control;
  iovec body{room.data(), room.size()};
  msghdr header{.msg_iov = &body,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  const ssize_t result = recvmsg(socket, &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (const cmsghdr* rights = result > 0 ? CMSG_FIRSTHDR(&header) : nullptr) {
    std::memcpy(numbers.data(), CMSG_DATA(rights), rights->cmsg_len - CMSG_LEN(0));
    descriptors = {Fd(numbers[0]), Fd(numbers[1])};
  }
  return result;
}

class RingLink final : public Link {
 public:
  RingLink(Fd socket, MutableByteView mapping, bool sized_it)
      : Link(std::move(socket)),
        mapping_(mapping),
        out_(ring_in(mapping, sized_it ? 0 : 1)),
        in_(ring_in(mapping, sized_it ? 1 : 0)) {}
  ~RingLink() override { munmap(mapping_.data(), mapping_.size()); }

  std::size_t write(std::span<const ByteView> pieces) override {
    const MutableByteView room = room_for_record();
    const std::size_t written = total_bytes(pieces) <= room.size()
                                    ? seal_record(concatenate(pieces, room.data()))
                                    : write_in_parts(pieces);
    if (written == 0) return 0;
    wake_if(out_.control.reader_sleeps);
    may_have_missed_sleeper_ = true;
    out_.prefetch<true>(written);  // the next write is likely to be like this one
    return written;
  }

  bool has_room() override {
    if (free_bytes() < record_bytes_max) peer_read_ = out_.control.bytes_read.load();
    return free_bytes() > 0;
  }

  ReadResult read(Sink& sink, bool signalled) override {
    look_again_for_sleeper();
    if (signalled) drain_socket();
    const std::uint64_t start = in_.position;
    while (in_.position - start < in_.memory.size()) {
      const std::size_t length = in_.length_at(in_.position);
      __builtin_prefetch(in_.line_at(in_.position + line_bytes));
      if (length == 0) break;
      const ByteView rest = in_.up_to_end().subspan(sizeof(Seal));
      if (length > rest.size()) return ReadResult::ended;
      if (length > watched_bytes) in_.prefetch<false>(length - watched_bytes);
      sink.take(rest.first(length));
      in_.position += record_bytes_for(length);
      in_.control.bytes_read.store(in_.position, std::memory_order_release);
    }
    if (in_.position == start) return hung_up_ ? ReadResult::ended : ReadResult::nothing;
    offer_room();
    return ReadResult::something;
  }

  bool in_memory() const override { return true; }

  bool pass_descriptors(std::array<int, 2> numbers) override {
    return send_packet(socket(), as_bytes("d"), numbers).value_or(false);
  }

  std::uint32_t arm(bool wants_room) override {
    look_again_for_sleeper();
    in_.control.reader_sleeps = true;
    if (wants_room) out_.control.writer_sleeps = true;
    const bool ready = in_.length_at(in_.position) != 0 || (wants_room && has_room());
    return ready ? 0 : POLLIN;
  }

 private:
  // One line stays free, so that the writer may change the word after the last record.
  std::size_t free_bytes() const {
    const std::size_t capacity = out_.memory.size() - line_bytes;
    return capacity - std::min(capacity, out_.position - peer_read_);
  }

  MutableByteView room_for_record() {
    if (!has_room()) return {};
    const MutableByteView rest = out_.up_to_end();
    return rest.first(std::min({rest.size(), free_bytes(), record_bytes_max}))
        .subspan(sizeof(Seal));
  }

  std::size_t write_in_parts(std::span<const ByteView> pieces) {
    Source source(pieces);
    std::size_t written = 0;
    while (!source.empty() && has_room()) written += seal_record(source.copy_to(room_for_record()));
    return written;
  }

  std::size_t seal_record(std::size_t length) {
    if (length == 0) return 0;
    const std::uint64_t next = out_.position + record_bytes_for(length);
    const bool old_payload_passes_for_seal = out_.length_at(next) != 0;
    if (old_payload_passes_for_seal) out_.seal_at(next).store(0, std::memory_order_relaxed);
    out_.seal_at(out_.position)
        .store(Ring::seal_for(out_.position, length), std::memory_order_release);
    out_.position = next;
    return length;
  }

  // Wakes a sleeping writer. A writer sleeps only on a full ring, and the reader calls this while
  // it empties the ring.
  void offer_room() {
    if (in_.position - room_offered_at_ < in_.memory.size() / 4) return;
    room_offered_at_ = in_.position;
    wake_surely_if(in_.control.writer_sleeps);
  }

  // write() has no fence, because a fence would stall the program until the record's cache line has
  // arrived. So write() can miss a reader that falls asleep at that very moment. This checks again,
  // when the link is next read or armed.
  void look_again_for_sleeper() {
    if (std::exchange(may_have_missed_sleeper_, false)) wake_surely_if(out_.control.reader_sleeps);
  }

  // The fence pairs with arm(): either the sleeper sees the new data, or this side sees the
  // sleeper.
  void wake_surely_if(std::atomic<bool>& sleeps) {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    wake_if(sleeps);
  }

  void wake_if(std::atomic<bool>& sleeps) {
    if (!sleeps.load(std::memory_order_relaxed) || !sleeps.exchange(false)) return;
    send(socket(), "", 1, MSG_NOSIGNAL | MSG_DONTWAIT);
  }

  void drain_socket() {
    std::array<std::byte, 64> wakeups;
    const ssize_t result = receive_with_descriptors(socket(), wakeups, passed_descriptors);
    hung_up_ |= result == 0 || (result < 0 && errno != EAGAIN);
  }

  MutableByteView mapping_;
  Ring out_;
  Ring in_;
  std::uint64_t peer_read_ = 0;  // an old value of out_.control.bytes_read
  std::uint64_t room_offered_at_ = 0;
  bool may_have_missed_sleeper_ = false;
  bool hung_up_ = false;
};

}  // namespace

Result<> size_rings(int memory, std::size_t ring_bytes) {
  const auto bytes = static_cast<off_t>(control_page_bytes + 2 * ring_bytes);
  if (lseek(memory, 0, SEEK_END) > 0) return {};
  if (ftruncate(memory, bytes) != 0 && errno != EPERM) return fail_errno("cannot size a ring");
  fcntl(memory, F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK);
  return {};
}

Result<std::unique_ptr<Link>> make_ring_link(Fd socket, int memory, bool sized_it) {
  struct stat status{};
  if (fstat(memory, &status) != 0) return fail_errno("cannot measure a ring");
  const auto bytes = static_cast<std::size_t>(status.st_size);
  if (bytes < control_page_bytes + 2 * ring_bytes_min ||
      !std::has_single_bit(bytes - control_page_bytes)) {
    return fail("{} bytes do not make two rings", bytes);
  }
  void* const start =
      mmap(next_mapping_hint(bytes), bytes, PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0);
  if (start == MAP_FAILED) return fail_errno("cannot map a ring");
  madvise(start, bytes, MADV_DONTFORK);
  const MutableByteView mapping(static_cast<std::byte*>(start), bytes);
  return std::make_unique<RingLink>(std::move(socket), mapping, sized_it);
}

}  // namespace ferry::link
