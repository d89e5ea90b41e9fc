// The standard streams of this node's ranks. Output stays here until the launcher acknowledges it.
#pragma once

#include "agent/context.h"
#include "agent/output/input_pipe.h"
#include "agent/output/output_pipe.h"
#include "agent/output/saved_output.h"
#include "agent/output/spool_limit.h"
#include "agent/tree/tree.h"
#include "net/worker.h"

namespace ferry::agent {

// The agent's ends of a rank's standard pipes.
struct StandardPipes {
  Fd input;         // if the rank gets input: the end to write to
  Fd unread_input;  // likewise: a copy of the rank's end, to take back what it has not read
  Fd output;
  Fd error;
};

class Output {
 public:
  Output(Context& context, Tree& tree, SpoolLimit spool_limit);
  ~Output();

  // For an arriving rank, after unpack(). One that has exited has no pipes.
  void attach(Rank rank, StandardPipes pipes);

  bool has_writer(Rank rank) const;  // whether any process has its output or its errors open

  // The rank has ended: reads what is left in its pipes and sends even an unfinished last line.
  // `warning` follows the rank's standard error.
  void finish(Rank rank, std::string_view warning);

  // Whether the launcher has everything. `on_settled` is called whenever that becomes true.
  bool settled() const;
  void on_settled(net::Task task);
  // For an agent that must quit after the job's end: leaves the output of its ranks in $FERRY_HOME,
  // unless a launcher is attached. Without any output, only the last agent leaves the status.
  void save_before_quitting(const std::set<Rank>& ranks, bool is_last, net::Task done);
  // A rank that is stopped cannot finish its line, so that line is no prompt.
  void ask_whether_stopped(std::function<bool(Rank)> is_stopped) {
    is_stopped_ = std::move(is_stopped);
  }

  // Call this while the rank is frozen. Returns what its next node needs: the unacknowledged output
  // and the unread input. The output's bytes go into `spools`. Either resume() or forget() must
  // follow. Until then `next` is told what the launcher acknowledges.
  Bytes pack(Rank rank, NodeId next, Spools& spools);
  std::uint64_t memory_to_unpack(Rank rank) const;  // at the next node
  void resume(Rank rank);
  void forget(Rank rank);
  // This has no effect until attach(), and forget() undoes it.
  Result<> unpack(Rank rank, ByteView packed, Spools spools);

 private:
  // pack() cannot fail; the destination refuses what could not be packed.
  struct Heading {
    std::array<std::uint64_t, 2> offsets{};
    protocol::output::Inlet inlet;
    std::string error;
  };
  struct Packed {
    std::array<OutputPipe::Packed, 2> outputs;
    protocol::output::Inlet inlet;
    std::uint64_t output_bytes() const { return outputs[0].bytes.size() + outputs[1].bytes.size(); }
  };
  struct Streams {
    std::array<std::unique_ptr<OutputPipe>, 2> outputs;  // standard output, standard error
    bool finished = false;
    std::optional<NodeId> next_node;  // while they are packed
    std::array<std::uint64_t, 2> packed_from{};
    bool empty() const { return outputs[0]->empty() && outputs[1]->empty(); }
    std::uint64_t spooled_bytes() const {
      return outputs[0]->spooled_bytes() + outputs[1]->spooled_bytes();
    }
  };

  void receive(NodeId from, protocol::output::Message message);
  void send(NodeId to, const protocol::output::Message& message);
  void send_up(const protocol::output::Message& message);
  void send_own(protocol::output::Chunk chunk);
  void take(const protocol::output::Receipt& receipt);
  void tell_next_node(Rank rank, const Streams& streams);
  void drop_written(protocol::output::StreamId stream, OutputPipe::Packed& packed);
  std::uint64_t spooled_bytes() const;
  void pump(Rank rank);
  void pump_all();
  void send_lines(protocol::output::Outlet& outlet);
  void ask_for_input(Rank rank);
  void ask_for_all_input();
  void tick();
  void reroute();
  void save_if_abandoned();
  void save(const SavedOutput& saved, net::Task done);
  void give_up();
  void check_settled();

  Context& context_;
  Tree& tree_;
  SpoolLimit spool_limit_;
  std::map<Rank, Streams> ranks_;
  std::map<Rank, Packed> unpacked_;
  // How far launchers have written the streams of ranks that are on their way here.
  std::map<protocol::output::StreamId, std::uint64_t> written_;
  std::map<Rank, std::unique_ptr<InputPipe>> inputs_;
  net::Task on_settled_;
  std::function<bool(Rank)> is_stopped_ = [](Rank) { return false; };
  net::Timer tick_;
  net::Timer notice_;
  std::optional<net::Worker> saver_;  // from the first attempt to save the output on
  std::uint64_t ticks_ = 0;
  bool was_settled_ = true;
  bool given_up_ = false;
  bool is_saved_ = false;
};

}  // namespace ferry::agent
