// A non-blocking byte pipe between two ranks. It guarantees only order: it may end at any byte, and
// the channel above it resends what was lost.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>

#include "base/fd.h"

namespace ferry::link {

// Where a link puts what arrives.
class Sink {
 public:
  virtual ~Sink() = default;
  virtual void take(ByteView bytes) = 0;

  // Where the next bytes belong, if that is known. A link may fill it instead of calling take().
  virtual MutableByteView room() = 0;
  virtual void filled(std::size_t bytes) = 0;

  // For what a TCP link reads beyond room(). Without it the link uses the stack, which in a
  // program's thread may be too small.
  static constexpr std::size_t scratch_bytes = 36 * kibibyte;
  virtual MutableByteView scratch() { return {}; }

  // False once it drops what it is given.
  virtual bool is_open() const { return true; }
};

// After `replaced`, the link's successor carries the bytes, on the same socket.
enum class ReadResult : std::uint8_t { nothing, something, ended, replaced };

class Link {
 public:
  explicit Link(Fd socket) : socket_(std::move(socket)) {}
  virtual ~Link();

  // Writes a few bytes directly on the socket, before all other data, for the agent that set the
  // link up.
  bool write_preface(ByteView bytes);

  // Returns how many bytes the link took. A link that has ended takes none, and read() reports the
  // end. A sleeping peer is woken at the latest by this end's next read() or arm().
  virtual std::size_t write(std::span<const ByteView> pieces) = 0;
  virtual bool has_room() = 0;

  // The link's own copy of all that the last write() took, or nothing. It stays as it is until the
  // peer's Sink has taken it, or the link is destroyed.
  virtual ByteView last_write() const { return {}; }

  // Reads a bounded amount. `signalled` says that socket() was seen to be readable.
  virtual ReadResult read(Sink& sink, bool signalled) = 0;

  // If true, a read() that is not signalled would do nothing. It takes no call, since a rank asks
  // this of each ring in each poll.
  bool is_quiet() const {
    if (watch_.word == nullptr) return false;
    __builtin_prefetch(watch_.next_line);
    return std::atomic_ref(*watch_.word).load(std::memory_order_relaxed) == watch_.quiet_value;
  }

  // Whether reads and writes are only loads and stores, which cause no event on socket().
  virtual bool in_memory() const = 0;

  // Call this before a sleep. Returns the poll events on socket() that will signal new input, and
  // room to write if `wants_room`. Returns 0 if there is no need to sleep.
  virtual std::uint32_t arm(bool wants_room) = 0;

  // Only a link within a node can pass descriptors. A pair arrives with a signalled read(), and
  // stays here until the caller resets it, another pair arrives, or the link is destroyed.
  using Descriptors = std::array<Fd, 2>;
  virtual bool pass_descriptors(std::array<int, 2> /*numbers*/) { return false; }
  std::optional<Descriptors> passed_descriptors;

  // Call this every timeouts::channel_probe while the link has no room, so that it notices a peer
  // that has vanished. Returns false if it gives up.
  virtual bool probe() { return true; }

  // Call this every timeouts::channel_probe on a link that is in_memory().
  virtual void tick() {}

  virtual std::unique_ptr<Link> take_successor() { return nullptr; }

  int socket() const { return socket_.get(); }
  Fd take_socket() { return std::move(socket_); }

 protected:
  // The word that the next input changes, or null if read() has other work.
  struct Watch {
    std::uint64_t* word = nullptr;
    std::uint64_t quiet_value = 0;
    const std::byte* next_line = nullptr;  // which a longer input has too
  } watch_;

 private:
  Fd socket_;
};

std::unique_ptr<Link> make_tcp_link(Fd socket);

class Inbox;

struct RingEnd {
  bool sized_rings = false;
  std::shared_ptr<Inbox> own_inbox;
  std::shared_ptr<Inbox> peer_inbox;
  std::uint32_t bell = 0;  // which this end rings in the peer's inbox
};

// A link of two rings in shared memory, one for each direction. Its socket only wakes a sleeping
// peer and signals the end. The memory must have its size first. If it allows seals, both sides may
// size it at once, and one of them wins.
// `ring_bytes` is a power of two.
//
// After arm(), the next input rings the peer's bell in this end's inbox. It signals the socket only
// after Inbox::prepare_sleep().
constexpr std::size_t ring_bytes_min = 2 * kibibyte;
Result<> size_rings(int memory, std::size_t ring_bytes);
Result<std::unique_ptr<Link>> make_ring_link(Fd socket, int memory, RingEnd end);

}  // namespace ferry::link
