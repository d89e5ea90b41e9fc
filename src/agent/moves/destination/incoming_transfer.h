// A transfer that is coming to this node: passes each action of its machine to the part that does
// it.
#pragma once

#include "agent/driver.h"
#include "agent/moves/destination/arriving_rank.h"
#include "agent/moves/destination/incoming_link.h"

namespace ferry::agent {

class IncomingTransfer final : public Driver<Destination, Pauses::skip> {
 public:
  IncomingTransfer(MoveContext& node, Bookings& bookings, NodeId source,
                   const protocol::transfer::Message& prepare);

  void abort(const move::Failure& failure);
  // A Prepare of a later transfer shows that the ranks which it names have left this one.
  void make_way_for(const protocol::transfer::Message& prepare);
  void on_unlocked(Rank rank);
  void on_resumed(Rank rank, const protocol::Resumed& resumed);

  IncomingLink& link() { return link_; }
  bool finished() const { return machine().done() && at_rest(); }
  bool has_adopted(Rank rank) const {
    return ranks_.contains(rank) && ranks_.at(rank).is_adopted();
  }

  // Of the ranks that are on their way in. Those of a failed transfer stay listed until its source
  // answers. If the source has died, the root can then name the move.
  std::vector<protocol::MoveReport> reports() const;

 private:
  void perform(Action& action) override;
  void on_rest() override;
  std::string_view hold_point_before(const Action& action) const override;
  std::string describe_parties() const override;

  void act(const protocol::transfer::Send& send);
  void act(const move::Send& send) { context_.node.send(send); }
  void act(const Destination::Book& book);
  void act(const Destination::BookExtras& book);
  void act(Destination::Work work);
  void act(const Destination::Discard& discard);
  void act(const Destination::StopJob& stop);
  void finish_booking(std::span<const Bookings::Request> requests,
                      const Bookings::Measurement& measured);
  void finish_booking(std::span<const Bookings::Arrival> arrivals,
                      const Bookings::Measurement& measured);
  template <class Item>
  void measure_and_book(std::vector<Item> items);
  protocol::MoveReport report(Rank rank) const;

  ArrivalContext context_;
  std::map<Rank, ArrivingRank> ranks_;  // those that were booked
  std::set<Rank> discarded_;
  IncomingLink link_{context_};
  std::uint64_t room_for_files_ = 0;
  bool has_news_ = false;  // for the node's drains, since the last rest
  Lifetime lifetime_;
};

}  // namespace ferry::agent
