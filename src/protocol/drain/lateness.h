// Whether a node's ranks will still be there at its deadline although no copy is too slow: they
// cannot move, or find no room. It belongs to the node, since a deadline outlasts its drains.
//
// A node is late once it has been held up for as long as is left. So one failed attempt gives no
// alarm, and a node that cannot be emptied at all keeps half of its notice for a restart file.
#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"

namespace ferry::protocol::drain {

class Lateness {
 public:
  enum class Standing : std::uint8_t {
    empty,
    leaving,  // ranks move, or there is still time for a borrowed machine
    held_up,  // its drain waits, or has yet to prepare a move
    given_up  // it has no drain
  };

  // Of several deadlines the earliest counts. A health command repeats its notice for as long as
  // the node lives, so only an order that `is_asked` for is a new notice after a deadline has
  // passed.
  void on_deadline(Instant at, bool is_asked, Instant now);

  // Returns true once for each notice, when the node turns out to be late. It is to be called when
  // the standing changes, and at next_look().
  bool advance(Standing standing, Instant now);
  Instant next_look() const;

  // Returns true once for each notice, for whatever reason the node is late.
  bool take_signal() { return !std::exchange(has_signalled_, true); }

 private:
  int weight() const;

  Instant deadline_ = never;
  Standing standing_ = Standing::empty;
  Instant looked_at_;
  Duration lost_{};  // up to looked_at_, weighted by the standing
  bool has_warned_ = false;
  bool has_signalled_ = false;
};

}  // namespace ferry::protocol::drain
