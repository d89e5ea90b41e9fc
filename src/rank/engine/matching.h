// MPI's matching rule: a message takes the oldest receive that matches it, and a receive takes the
// oldest message. Both take constant time, however long the queues are, even with wildcards. That
// is possible because patterns have few shapes, and each shape has its own hash table.
#pragma once

#include <list>

#include "rank/chain.h"
#include "rank/endpoint.h"
#include "rank/engine/backlog.h"

namespace ferry::rank {

// Which parts of a label a pattern looks at.
struct Shape {
  explicit Shape(const Pattern& pattern)
      : any_source(pattern.source == any_rank), ignored_tag_bits(pattern.ignored_tag_bits) {}
  bool operator==(const Shape&) const = default;
  std::uint64_t key(Rank source, std::uint64_t tag) const;

  bool any_source;
  std::uint64_t ignored_tag_bits;
};

// The object that a channel's incoming bytes belong to: a receive, or an unexpected message.
struct Target {
  Lane lane = Lane::tagged;
  bool is_receive = false;
  Label label;
  std::size_t message_bytes = 0;
};

struct Receive : Target {
  Pattern pattern;
  MutableByteView buffer;
  void* context = nullptr;

  std::uint64_t serial = 0;
  KeyedQueues<Receive>* table = nullptr;
  KeyedQueues<Receive>::Place by_pattern{this};  // in its table, or in a plain Chain
  KeyedQueues<Receive>::Place by_context{this};
};

// A message that came before its receive.
struct Unexpected : Target {
  // An offer that may be fetched goes from at_peer through being_fetched to fetched.
  enum class Body : std::uint8_t { follows, at_peer, being_fetched, fetched, at_own_sender };
  Body body = Body::follows;
  Backlog::Brake brake = Backlog::Brake::credit;  // of an offer that may be fetched
  std::uint64_t offer = 0;                        // at_peer
  const std::byte* own_buffer = nullptr;          // at_own_sender, being_fetched or fetched
  void* own_context = nullptr;  // at_own_sender; or the receive that awaits the fetch

  struct IndexEntry;
  Chain<Unexpected> by_arrival{this};
  IndexEntry* entries = nullptr;
};

// Most messages find their receive among the first few, so receives go into the tables only when a
// search has been long.
class ReceiveQueue {
 public:
  explicit ReceiveQueue(std::pmr::memory_resource& memory)
      : tables_(&memory), by_context_(memory) {}

  void add(Receive& receive) { recent_.push_back(receive.by_pattern); }
  Receive* take_match(const Label& label);
  Receive* take_by_context(void* context);

  template <class Visit>
  void for_each(Visit visit) const {
    recent_.for_each(visit);
    by_context_.for_each(visit);
  }

 private:
  struct Table {
    Shape shape;
    KeyedQueues<Receive> receives;
  };
  void enter_recent();
  void enter(Receive& receive);
  Receive* find_in_tables(const Label& label) const;
  Receive* take_from_tables(Receive* receive);

  Chain<Receive> recent_;  // all are newer than those in the tables
  std::pmr::list<Table> tables_;
  KeyedQueues<Receive> by_context_;
  std::uint64_t entered_ = 0;
};

// A short queue is searched in order. A long queue gets an index for each shape that is asked for.
class UnexpectedQueue {
 public:
  explicit UnexpectedQueue(std::pmr::memory_resource& memory) : indexes_(&memory) {}

  void add(Unexpected& message);
  Unexpected* find(const Pattern& pattern);
  void remove(Unexpected& message);

 private:
  struct Index {
    Shape shape;
    KeyedQueues<Unexpected> messages;
  };
  Index& index_for(Shape shape);
  void enter(Index& index, Unexpected& message);

  Chain<Unexpected> arrivals_;
  std::size_t size_ = 0;
  std::pmr::list<Index> indexes_;
};

}  // namespace ferry::rank
