// Carries one output stream of one rank from its pipe into its Outlet, through the spool if
// necessary.
#pragma once

#include "agent/output/read_pacer.h"
#include "agent/output/spool.h"
#include "base/fd.h"
#include "net/loop.h"
#include "protocol/output/outlet.h"

namespace ferry::agent {

class OutputPipe {
 public:
  // All that the launcher has not acknowledged.
  struct Packed {
    std::uint64_t offset = 0;
    Spool bytes;
  };

  // `pipe` may be the master of a terminal. It is empty for a rank that has exited.
  OutputPipe(net::Loop& loop, protocol::output::StreamId stream, Packed packed, Fd pipe,
             net::Task on_read);

  // Fills the outlet, and reads more if the spool is empty or may grow. Otherwise the rank waits.
  void refill(bool spool_may_grow);

  Packed freeze();
  void thaw() { frozen_ = false; }
  void close();
  void append(ByteView bytes) { spool_.append(bytes); }
  bool has_writer() const;

  protocol::output::Outlet& outlet() { return outlet_; }
  bool empty() const { return outlet_.kept().empty() && spool_.empty(); }
  std::size_t spooled_bytes() const { return spool_.size(); }

 private:
  bool has_room() const { return spool_.empty() || spool_may_grow_; }
  void on_readable();
  void pause_for(Duration pause);
  void read_at_most(std::size_t bytes_max);
  void read_what_is_there();

  protocol::output::Outlet outlet_;
  Spool spool_;  // what waits for room in the outlet
  Fd pipe_;
  bool is_terminal_;
  std::optional<net::Watch> watch_;
  ReadPacer pacer_;
  net::Timer pause_;
  net::Task on_read_;
  bool spool_may_grow_ = false;
  bool watching_ = false;  // or pausing
  bool frozen_ = false;
};

}  // namespace ferry::agent
