// A link within a node: a ring of records each way, with one writer and one reader.
//
// A record starts on a cache line with its length, which is stored last and is zero until then. The
// reader watches that word, so a small message costs it one cache miss. The memory holds no
// pointer, pid or time, since the two ranks share none of them.
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstring>

#include "link/link.h"

namespace ferry::link {
namespace {

using Length = std::uint64_t;

constexpr std::size_t line_bytes = 64;
constexpr std::size_t control_page_bytes = 4 * kibibyte;
constexpr std::size_t ring_bytes_min = 4 * kibibyte;

// Short enough that the reader copies one record out while the writer copies the next in.
constexpr std::size_t record_bytes_max = 16 * kibibyte;

// Two lines apart, because processors fetch lines in pairs.
struct Control {
  alignas(2 * line_bytes) std::atomic<std::uint64_t> bytes_read;
  alignas(2 * line_bytes) std::atomic<bool> reader_sleeps;
  std::atomic<bool> writer_sleeps;
};

struct Ring {
  Control& control;
  MutableByteView memory;
  std::uint64_t position = 0;  // of this side, from the start of the link

  MutableByteView up_to_end() const { return memory.subspan(position & (memory.size() - 1)); }

  std::atomic_ref<Length> length_at(std::uint64_t where) const {
    return std::atomic_ref(*reinterpret_cast<Length*>(&memory[where & (memory.size() - 1)]));
  }
};

constexpr std::size_t record_bytes_for(std::size_t length) {
  return (sizeof(Length) + length + line_bytes - 1) & ~(line_bytes - 1);
}

Ring ring_in(MutableByteView mapping, std::size_t index) {
  const std::size_t ring_bytes = (mapping.size() - control_page_bytes) / 2;
  return {reinterpret_cast<Control*>(mapping.data())[index],
          mapping.subspan(control_page_bytes + index * ring_bytes, ring_bytes)};
}

// What is left of a write.
class Source {
 public:
  explicit Source(std::span<const ByteView> pieces) : pieces_(pieces) {}
  bool empty() const { return pieces_.empty(); }

  std::size_t copy_to(MutableByteView room) {
    std::size_t copied = 0;
    while (!empty() && copied < room.size()) {
      const std::size_t step = std::min(pieces_[0].size() - offset_, room.size() - copied);
      std::memcpy(room.data() + copied, pieces_[0].data() + offset_, step);
      copied += step;
      offset_ += step;
      if (offset_ < pieces_[0].size()) break;
      pieces_ = pieces_.subspan(1);
      offset_ = 0;
    }
    return copied;
  }

 private:
  std::span<const ByteView> pieces_;
  std::size_t offset_ = 0;
};

class RingLink final : public Link {
 public:
  RingLink(Fd socket, MutableByteView mapping, bool sized_it)
      : Link(std::move(socket)),
        mapping_(mapping),
        out_(ring_in(mapping, sized_it ? 0 : 1)),
        in_(ring_in(mapping, sized_it ? 1 : 0)) {}
  ~RingLink() override { munmap(mapping_.data(), mapping_.size()); }

  std::size_t write(std::span<const ByteView> pieces) override {
    Source source(pieces);
    std::size_t written = 0;
    while (!source.empty() && has_room()) written += write_record(source);
    if (written == 0) return 0;
    wake_if(out_.control.reader_sleeps);
    if (written < 2 * line_bytes) clear_ahead();
    return written;
  }

  bool has_room() override {
    if (free_bytes() < record_bytes_max) peer_read_ = out_.control.bytes_read.load();
    return free_bytes() > 0;
  }

  Intake read(Sink& sink, bool signalled) override {
    if (signalled) drain_socket();
    const std::uint64_t start = in_.position;
    while (in_.position - start < in_.memory.size()) {
      const Length length = in_.length_at(in_.position).load(std::memory_order_acquire);
      __builtin_prefetch(in_.memory.data() +
                         ((in_.position + line_bytes) & (in_.memory.size() - 1)));
      if (length == 0) break;
      const ByteView rest = in_.up_to_end().subspan(sizeof length);
      if (length > rest.size()) return Intake::ended;
      sink.take(rest.first(length));
      in_.position += record_bytes_for(length);
      in_.control.bytes_read.store(in_.position, std::memory_order_release);
    }
    if (in_.position == start) return hung_up_ ? Intake::ended : Intake::nothing;
    wake_if(in_.control.writer_sleeps);
    return Intake::something;
  }

  bool in_memory() const override { return true; }

  std::uint32_t arm(bool wants_room) override {
    in_.control.reader_sleeps = true;
    if (wants_room) out_.control.writer_sleeps = true;
    const bool ready = in_.length_at(in_.position).load() != 0 || (wants_room && has_room());
    return ready ? 0 : POLLIN;
  }

 private:
  // One line stays free for the zero that follows the last record.
  std::size_t free_bytes() const {
    const std::size_t capacity = out_.memory.size() - line_bytes;
    return capacity - std::min(capacity, out_.position - peer_read_);
  }

  std::size_t write_record(Source& source) {
    const MutableByteView rest = out_.up_to_end();
    const std::size_t room = std::min({rest.size(), free_bytes(), record_bytes_max});
    const std::size_t length = source.copy_to(rest.first(room).subspan(sizeof(Length)));
    const std::uint64_t next = out_.position + record_bytes_for(length);
    if (next > cleared_to_) clear_length_at(next);
    out_.length_at(out_.position).store(length, std::memory_order_release);
    out_.position = next;
    return length;
  }

  void clear_length_at(std::uint64_t position) {
    out_.length_at(position).store(0, std::memory_order_relaxed);
    cleared_to_ = position;
  }

  // A length that is cleared with the record before it costs both sides a second cache miss.
  void clear_ahead() {
    if (cleared_to_ >= out_.position + 4 * line_bytes) return;
    const std::uint64_t end = out_.position + std::min(free_bytes(), 32 * line_bytes);
    while (cleared_to_ < end) clear_length_at(cleared_to_ + line_bytes);
  }

  // The fence pairs with arm(): either the sleeper sees the news, or this side sees the sleeper.
  void wake_if(std::atomic<bool>& sleeps) {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (!sleeps.load(std::memory_order_relaxed) || !sleeps.exchange(false)) return;
    send(socket(), "", 1, MSG_NOSIGNAL | MSG_DONTWAIT);
  }

  void drain_socket() {
    std::array<std::byte, 64> bells;
    const ssize_t result = recv(socket(), bells.data(), bells.size(), MSG_DONTWAIT);
    hung_up_ |= result == 0 || (result < 0 && errno != EAGAIN);
  }

  MutableByteView mapping_;
  Ring out_;
  Ring in_;
  std::uint64_t peer_read_ = 0;   // an old value of out_.control.bytes_read
  std::uint64_t cleared_to_ = 0;  // each line from out_.position to here starts with a zero
  bool hung_up_ = false;
};

}  // namespace

Result<> size_rings(int memory, std::size_t ring_bytes) {
  const auto bytes = static_cast<off_t>(control_page_bytes + 2 * ring_bytes);
  if (ftruncate(memory, bytes) != 0) return fail_errno("cannot size a ring");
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
  void* const start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0);
  if (start == MAP_FAILED) return fail_errno("cannot map a ring");
  madvise(start, bytes, MADV_DONTFORK);
  const MutableByteView mapping(static_cast<std::byte*>(start), bytes);
  return std::make_unique<RingLink>(std::move(socket), mapping, sized_it);
}

}  // namespace ferry::link
