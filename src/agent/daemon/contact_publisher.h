// Writes and removes an agent's contact file. $FERRY_HOME is often on a file server, which may
// hang, so all of that happens on a worker thread.
#pragma once

#include "agent/contact.h"
#include "net/worker.h"

namespace ferry::agent {

class ContactPublisher {
 public:
  ContactPublisher(net::Loop& loop, Contact contact);  // writes the file
  ~ContactPublisher();

  // The job's key, encrypted to that public key, if the job's user has published that.
  void deliver_key(const std::string& public_key, std::function<void(Result<std::string>)> done);

  void update(std::vector<protocol::NodeSpec> nodes);  // after a replacement

  // If it is missing. Does nothing while an earlier call is under way.
  void restore();

  // `done` follows once, also if the file system does not answer. Later calls do nothing.
  // `only_key` is for a machine that has been replaced. The launcher's host keeps the key even
  // then.
  enum class Removal : std::uint8_t { if_restored, always, only_key };
  void remove(Removal removal, net::Task done);

 private:
  struct WorkerState {
    Contact contact;
    bool restored = false;  // a write other than the first has found the file missing
  };

  void write(bool is_restoring);
  void update_in_turn();

  std::shared_ptr<WorkerState> state_;
  std::vector<protocol::NodeSpec> new_nodes_;  // for the next write; empty if none has changed
  bool writing_ = false;                       // the worker has a write; it never has two
  bool removing_ = false;                      // remove() was called; no write follows
  net::Task on_removed_;                       // empty before remove(), and once it has been called
  std::size_t deliveries_ = 0;                 // that the worker has
  Instant next_update_;
  net::Timer update_;
  net::Timer deadline_;
  net::Worker worker_;
};

}  // namespace ferry::agent
