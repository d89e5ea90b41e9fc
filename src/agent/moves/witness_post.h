// Runs a move::Witness on a mesh: every agent's, and the launcher's for jobs on two nodes.
#pragma once

#include "net/mesh.h"
#include "protocol/move/witness.h"

namespace ferry::agent {

class WitnessPost {
 public:
  WitnessPost(net::Loop& loop, net::Mesh& mesh, Incarnation incarnation)
      : mesh_(mesh), witness_(incarnation, {}), timer_(loop) {}

  // Ignores what is not for a witness.
  void receive(NodeId from, const protocol::move::Message& message) {
    const auto* body = std::get_if<protocol::move::ToWitness>(&message.body);
    if (body == nullptr) return;
    witness_.receive(from, message.move, *body);
    act();
  }

  void retire() {
    witness_.retire(Clock::now());
    act();
  }
  void rejoin() { witness_.rejoin(); }
  bool idle() const { return witness_.idle(); }

 private:
  void act() {
    for (const auto& send : witness_.take_actions()) {
      mesh_.send(send.to, net::Topic::move, send.message);
    }
    if (witness_.deadline() == never) return timer_.cancel();
    timer_.at(witness_.deadline(), [this] {
      witness_.tick(Clock::now());
      act();
    });
  }

  net::Mesh& mesh_;
  protocol::move::Witness witness_;
  net::Timer timer_;
};

}  // namespace ferry::agent
