// The interface to a rank's messages, for the provider, the MPI plug-ins and the PMI client. It is
// the only point through which messages enter the program. Any number of threads may use it.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/result.h"
#include "protocol/ids.h"
#include "rank/collectives/call.h"

namespace ferry::rank {

// Each lane has its own matching and its own completions. Nobody polls the lane `window`: each of
// its contexts is a Listener, which a poll of the lane `tagged` calls.
enum class Lane : std::uint8_t { tagged, pmi, window, collective };

constexpr Rank any_rank = 0xffff'ffff;

// As a label's data on Lane::window: the receiver does not wait for this message, so its poll goes
// on to the next one.
constexpr std::uint32_t more_may_follow = 1;

struct Label {
  Rank peer = 0;  // the receiver on the way out, the sender on the way in
  std::uint64_t tag = 0;
  std::uint32_t data = 0;       // carried along, and not matched
  bool awaits_receive = false;  // of a send(): it ends only once a receive has taken the message
  // Of a send(): it is a message of the program's, whose receive may end after those of later ones.
  // Its data may then stay with the sender while the receiver is crowded.
  bool may_stay = false;
};

struct Pattern {
  Rank source = any_rank;
  std::uint64_t tag = 0;
  std::uint64_t ignored_tag_bits = 0;
  bool is_standing = false;  // the library always has such a receive open, and no call waits for it
};

struct Completion {
  enum class Kind : std::uint8_t { sent, received, cancelled };
  void* context = nullptr;
  Kind kind = Kind::sent;
  Label label;
  std::size_t message_bytes = 0;  // more than the buffer holds if the message was truncated
  MutableByteView buffer;
  Lane lane = Lane::tagged;
};

// A context that takes its own completions.
class Listener {
 public:
  virtual void handle(const Completion& /*completion*/) {}

  // If so, the service thread calls handle() when the program does not poll. It must then neither
  // wait nor call MPI.
  virtual bool is_target() const { return false; }

 protected:
  ~Listener() = default;
  void* context() { return this; }
};

// A message that has arrived and that no receive has matched.
struct ProbeResult {
  Label label;
  std::size_t message_bytes = 0;
  void* claim = nullptr;
};

class Engine;

class Endpoint {
 public:
  // Joins the job on the first call, and stays for the life of the process. Stops the process with
  // a clear error if it was not started by ferry.
  static Endpoint& instance();

  Rank rank() const;
  std::uint32_t size() const;
  Rank group() const {
    return group_;
  }  // the lowest rank of this one's group; see protocol/group.h
  NodeId first_node() const { return first_node_; }

  // Never fails. The caller may use the buffer again after the completion. On Lane::tagged it waits
  // while the peer is away and too many sends are open.
  void send(Lane lane, const Label& label, ByteView message, void* context);

  // Copies the message and gives no completion. Waits, making progress, while the limit on copies
  // is reached.
  static constexpr std::size_t inject_bytes_max = 4 * kibibyte;
  void inject(Lane lane, const Label& label, ByteView message);

  // Like inject(), but returns false and sends nothing if it would have to wait or the message is
  // too large.
  [[nodiscard]] bool try_inject(Lane lane, const Label& label, ByteView message);

  void receive(Lane lane, const Pattern& pattern, MutableByteView buffer, void* context);
  bool cancel_receive(Lane lane, void* context);
  // Whether that receive has matched a message whose bytes are still on their way.
  bool is_filling(void* context);

  // A claimed message is hidden from all but receive_claimed().
  std::optional<ProbeResult> peek(Lane lane, const Pattern& pattern, bool claim);
  void receive_claimed(Lane lane, void* claim, MutableByteView buffer, void* context);

  // Makes progress, and returns how many completions it stored. On a shared core, a caller that
  // keeps polling in one MPI call and finds nothing is put to sleep for short times.
  std::size_t poll(Lane lane, std::span<Completion> completions);

  // For an MPI library whose programs may count on long messages being buffered. Otherwise those
  // wait for their receives while their receiver is crowded.
  static void keep_long_messages_eager();

  // For an MPI library that does its own matching: it keeps a received message as unexpected, or
  // the program has taken such a one. These messages then hold their senders back like any others.
  void note_kept(Rank sender, std::size_t bytes);
  void note_taken(Rank sender, std::size_t bytes);

  void wake_waiters();

  // For GroupMemory. The first replaces the mapping at `place`, and waits until all `members` have
  // called it. The second must follow it, also after a failure.
  Result<> map_group_memory(std::uint64_t id, std::span<const Rank> members, MutableByteView place);
  void release_group_memory(std::uint64_t id);

  // For the collectives of one roster, which has so many ranks in all. forget_roster() must follow
  // take_seat(), even if that gave none.
  collectives::Seat take_seat(std::uint64_t roster, std::uint32_t ranks);
  void forget_roster(std::uint64_t roster);
  // Repeat it with the same call, and poll between, until it gives the outcome.
  std::optional<collectives::Outcome> advance(const collectives::Call& call);

  // Waits until every peer has all that was sent to it, then tells the agent.
  void finalize(bool may_fail_alone, bool may_die_alone);
  // Whether the program's calls to close leave ferry's descriptors open. While they do, it must
  // make no other call here.
  static void keep_descriptors(bool keeps, int one_more = -1);
  bool report_abort(int exit_status, std::string_view reason);  // whether the agent could be told
  [[noreturn]] void abort_job(int exit_status, std::string_view reason);

 private:
  explicit Endpoint(Engine& engine);
  Engine& engine_;
  const Rank group_;
  const NodeId first_node_;
};

// The calling thread enters a call that ends once its sends and receives have. If it waits only for
// one rank, that may be named.
void note_wait_entered(Rank sender = any_rank);
void note_receive_returned();
// It has returned from MPI_Wait or the like, whether or not its entry was noted.
void note_wait_returned();

// Around MPI_Test or the like. Between the two the thread does not sleep, however often MPI polls.
void note_test_entered();
void note_test_returned();

// The program has completed a request by itself. A thread that polls for it must not sleep.
void note_request_completed();

}  // namespace ferry::rank
