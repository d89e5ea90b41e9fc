// Makes outgoing calls. A dial tries the peer's last known location, and follows every newer
// location. If the connection is slow or fails, the dial looks the peer up. It never gives up on a
// rank that is alive.
#pragma once

#include <deque>
#include <optional>

#include "protocol/directory/directory.h"

namespace ferry::protocol::directory {

// Each active dial needs up to three descriptors. Further dials wait in a queue.
constexpr std::size_t active_dials_max = 128;

class Dialer {
 public:
  Dialer(const Locations& locations, Directory& directory, Actions& actions)
      : locations_(locations), directory_(directory), actions_(actions) {}

  void dial(const RankLocation& caller, const Dial& dial, Instant now, std::uint32_t program = 0);
  void set_job_unmoved(bool is_unmoved) { job_is_unmoved_ = is_unmoved; }
  void drop_dials_of(Rank caller, Instant now);

  // The call of an attempt, unless the attempt has ended. The events below ignore ended attempts.
  std::optional<Call> call_of(Attempt attempt) const;
  void on_connected(Attempt attempt, Instant now);
  void on_welcome(Attempt attempt, std::uint64_t received, Instant now);
  void on_closed(Attempt attempt, Instant now);
  void on_busy(Attempt attempt, Instant now);
  void on_miss(Attempt attempt, Instant now);

  void on_news(Rank peer, Instant now);  // its entry in Locations has changed
  // The peer has ended its MPI programs up to that number.
  void on_exit(Rank peer, Instant now, std::uint32_t program = UINT32_MAX);
  void on_called_back(const Call& call);

  // A rank of this node that needs a link to `peer` and has no connection to the peer's node.
  std::optional<Rank> unconnected_caller_of(Rank peer) const;

  // Likewise, whether it has a connection or not.
  std::optional<Rank> waiting_caller_of(Rank peer) const;

  void tick(Instant now);
  Instant deadline() const;

 private:
  using Key = std::pair<Rank, Rank>;  // peer and caller
  struct PendingDial {
    Call call;  // its serial is 0 between attempts, and otherwise a key of attempts_
    std::uint32_t failures = 0;      // sets the pause before the next attempt; news resets it
    std::uint32_t lookups = 0;       // sets the interval between lookups; news resets it
    std::uint32_t excuses = 0;       // how often its first lookup was put off for a late tick
    Instant next_attempt_at{};       // the end of the current attempt, or of the pause
    Instant next_lookup_at = never;  // never only before the first attempt
    bool connected = false;          // the current attempt has a TCP connection
    bool called_back = false;  // the peer has called, so the rank probably has its link already
  };

  PendingDial* find(Attempt attempt);
  void on_heard_from(Rank peer);
  void fill_slots(Instant now);
  void start(PendingDial& pending_dial, Instant now);
  void place(PendingDial& pending_dial, Instant now);
  void hang_up(PendingDial& pending_dial);
  void pause(PendingDial& pending_dial, Instant now);
  void look_up(PendingDial& pending_dial, Instant now);
  void look_up_if_due(PendingDial& pending_dial, Instant now);
  Instant lookup_due_at(const PendingDial& pending_dial) const;
  void fail(const Call& call, bool peer_exited);
  void finish(const Call& call, Instant now);

  const Locations& locations_;
  Directory& directory_;
  Actions& actions_;

  std::map<Key, PendingDial> active_;      // at most active_dials_max
  std::map<Key, PendingDial> waiting_;     // not in active_, and without an attempt
  std::deque<Key> turns_;                  // exactly the keys of waiting_, oldest first
  std::map<Attempt, Key> attempts_;        // the attempts under way; each key is in active_
  Attempt last_attempt_ = 0;               // only rises, so no serial is used twice
  std::map<Key, std::uint32_t> closures_;  // calls in a row that were closed without an answer
  bool job_is_unmoved_ = false;            // as far as this node has heard; only delays lookups
};

}  // namespace ferry::protocol::directory
