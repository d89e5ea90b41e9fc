// Runs a node's drains and moves, in each of its three roles: source, destination and witness.
#pragma once

#include "agent/moves/drain_driver.h"
#include "agent/moves/drain_forecast.h"
#include "agent/moves/drain_gauge.h"
#include "agent/moves/local_survey.h"
#include "agent/moves/source/cpu_share.h"
#include "net/worker.h"
#include "protocol/ledger/holds.h"

namespace ferry::agent {

using protocol::ledger::Holder;
using protocol::ledger::Party;

class Moves {
 public:
  Moves(Context& context, Ranks& ranks, Output& output, Tree& tree, LinkBroker& link_broker,
        Commands& commands);

  // Starts a drain that no command waits for, or joins the one under way. `on_end` must not call
  // back into this class.
  void drain_unasked(Party party, const move::MoveOptions& move_options, DrainDriver::OnEnd on_end);
  void move_unasked(const std::vector<Rank>& ranks, const move::MoveOptions& move_options,
                    DrainDriver::OnEnd on_end);
  void try_drain(const move::MoveOptions& dry_run, DrainDriver::OnEnd on_end);
  // `done` is called once the moves have ended, and the root knows. It fails if a drain goes on.
  void cancel(DrainDriver::OnEnd done);
  bool has_orders() const { return !tasks_.empty(); }

  const protocol::ledger::Holds& holds() const { return holds_; }
  void hear_of_holds(const protocol::ledger::Entries& entries);
  void cordon(Party party);
  // If no other party holds the node, this calls off its drains and opens it.
  void release_unasked(std::initializer_list<Holder> holders, const std::string& cause);
  void set_node_timeout(Duration timeout) { move_context_.timing.node_timeout = timeout; }
  void set_slowdown(double share) { move_context_.slowdown = share; }
  void set_clocks_at_rest(drain::PaceSample clocks) {
    move_context_.clocks_at_rest = std::move(clocks);
  }
  bool is_open() const { return move_context_.cordon == protocol::Cordon::open; }
  bool is_drained() const { return move_context_.cordon == protocol::Cordon::drained; }
  bool is_at_risk() const;  // it is closed for its health, or has been given a deadline
  bool is_busy() const;     // whether a rank is arriving or leaving
  bool has_arrivals() const;
  bool holds_files() const { return handover_.holds_files(); }

  // The copies of local files that groups have here, also after their ranks have exited.
  std::vector<StorePtr> stores() const { return move_context_.stores.stores(); }

  // When the job ends: aborts all moves, and accepts no new ones.
  void end();

  // After end(), for an agent that is about to exit.
  void rescue_output();
  bool close_rescue() { return !output_rescue_ || output_rescue_->close(); }
  std::set<Rank> rescued_ranks() const {
    return output_rescue_ ? output_rescue_->copied() : std::set<Rank>();
  }

  void on_rank_message(Rank rank, const protocol::FromRank& message);
  void on_rank_change(Rank rank);
  void on_stream(NodeId caller, std::uint64_t ticket, std::unique_ptr<Stream> stream);

  // Fills in the cordon, the room and the moves under way. The report must have its ranks.
  void describe(protocol::NodeReport& report) const;

 private:
  void receive(NodeId from, const move::Message& message);
  void receive(NodeId from, const protocol::transfer::Message& message);
  void close_stray(NodeId from, move::MoveId id, const move::ToSource& message);
  void receive(NodeId from, const move::LateSignals& late);
  void receive(NodeId from, const move::SignalReceipt& receipt);
  void receive(NodeId from, const drain::Recall& recall);
  void receive(NodeId from, const drain::RecallEnded& answer);
  void receive(NodeId from, drain::GateHeld);
  OutgoingTransfer* find_outgoing(move::MoveId id) const;
  LeavingRank* find_leaving(move::MoveId id, Rank rank) const;
  IncomingTransfer* find_incoming(move::MoveId id);

  void execute(Caller caller, const move::Order& order);
  void execute(Caller caller, const move::ClusterViewOrder&);
  void execute(Caller caller, const move::CordonOrder& order);
  void execute(Caller caller, const move::ReleaseOrder& order);
  void execute(Caller caller, const move::OpenOrder& order);
  void execute(Caller caller, const move::HoldOrder& hold);
  void execute(Caller caller, const move::MoveOrder& order);
  void execute(Caller caller, const move::CancelOrder&);
  void execute(Caller caller, const move::VerdictOrder& order);
  std::string find_objection(const move::Order& order) const;
  std::shared_ptr<Client> find_client(move::OrderId id) const;
  std::shared_ptr<Client> add_client(move::OrderId id, const Caller& caller);
  void write_holds();
  void close();
  void reopen_if_free(const std::string& for_drains, const std::string& cause,
                      bool unasked = false);
  void note_deadline(Duration deadline);
  move::MoveOptions with_deadline_of_node(move::MoveOptions options) const;
  move::MoveOptions with_method_of_job(move::MoveOptions options) const;
  DrainDriver* find_drain();  // that is under way
  DrainDriver& drain(const move::MoveOptions& move_options, bool unasked);
  DrainDriver& drain_for(Party party, const move::MoveOptions& move_options, bool unasked);
  void answer_when_in_tree(Caller caller);
  void advance();
  std::uint64_t find_cap();
  LateWarning::Standing find_standing();
  std::uint32_t stalls_ready() const;

  MoveContext move_context_;
  Bookings bookings_;
  WitnessPost witness_;
  LateSignalReceiver late_signals_{move_context_};
  std::map<move::MoveId, IncomingTransfer> incoming_;
  std::list<ExitedRankReceiver> exited_rank_receivers_;
  Seals seals_{move_context_};
  HandoverDriver handover_;
  PathProbeSink probe_sink_{move_context_.context.loop};
  DrainForecast forecast_{move_context_};
  mutable DrainGauge gauge_;
  LocalSurvey local_survey_{move_context_};
  std::optional<OutputRescue> output_rescue_;
  CpuShare cpu_share_{move_context_.context.loop};
  std::list<DrainDriver> tasks_;
  std::deque<std::shared_ptr<Client>> clients_;  // the latest clients_max
  std::set<NodeId> recalling_;                   // the nodes to which a task returns ranks
  std::vector<net::Task> on_cancelled_;
  protocol::ledger::Holds holds_;  // the node is open exactly if it has none, until the job ends
  std::map<Holder, Party> parties_of_drain_;  // whose orders the latest drain carries out
  Instant power_off_ =
      never;  // the earliest deadline that is ahead, or else the last; until it opens
  std::optional<Party> awaited_drain_;  // from a CordonOrder until its drain begins
  net::Timer drain_after_cordon_{move_context_.context.loop};
  net::Worker duty_search_{move_context_.context.loop, net::ThreadStart::with_first_work};
  Instant started_at_ = Clock::now();
  std::uint32_t reported_stalls_ = protocol::all_stalls;
  bool was_busy_ = false;
  net::Timer advance_;
};

}  // namespace ferry::agent
