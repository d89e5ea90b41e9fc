// Writes a rank's standard input from its Inlet into its pipe.
#pragma once

#include "base/fd.h"
#include "net/loop.h"
#include "protocol/output/input.h"

namespace ferry::agent {

class InputPipe {
 public:
  // `on_room` is called when it is time to send request().
  InputPipe(net::Loop& loop, protocol::output::Inlet inlet, Fd write_end, Fd read_end,
            net::Task on_room);

  std::optional<protocol::output::InputWanted> request() const;
  void take(const protocol::output::Input& input);

  // Returns the inlet, with the bytes that the rank has not read from the pipe put back in front.
  Result<protocol::output::Inlet> freeze();
  void thaw();

 private:
  void write_on();

  protocol::output::Inlet inlet_;
  Fd write_end_;
  Fd read_end_;
  std::optional<net::Watch> watch_;
  net::Task on_room_;
  bool frozen_ = false;
};

}  // namespace ferry::agent
