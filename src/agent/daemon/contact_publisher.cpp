#include "agent/daemon/contact_publisher.h"

#include <unistd.h>

#include <utility>

#include "agent/job_key.h"
#include "agent/kept_release.h"
#include "agent/launcher_addresses.h"
#include "base/log.h"
#include "base/timeouts/job.h"
#include "base/timeouts/rejoin.h"
#include "net/key_delivery.h"

namespace ferry::agent {

ContactPublisher::ContactPublisher(net::Loop& loop, Contact contact)
    : state_(std::make_shared<WorkerState>(std::move(contact))),
      update_(loop),
      deadline_(loop),
      worker_(loop) {
  write(false);
}

ContactPublisher::~ContactPublisher() {
  remove_key_from_memory(state_->contact.credentials.job);
}

void ContactPublisher::deliver_key(const std::string& public_key,
                                   std::function<void(Result<std::string>)> done) {
  constexpr std::size_t deliveries_max = 256;
  if (deliveries_ == deliveries_max)
    return done(fail("{} other commands wait for the job's key there", deliveries_max));
  Result<std::string> delivery = net::encrypt_key(state_->contact.credentials.key, public_key);
  if (!delivery) return done(std::move(delivery));
  ++deliveries_;
  worker_.run([job = state_->contact.credentials.job,
               public_key] { return check_published(job, public_key); },
              [this, delivery, done = std::move(done)](const Result<>& published) {
                --deliveries_;
                done(published ? delivery : tl::unexpected(published.error()));
              });
}

void ContactPublisher::update(std::vector<protocol::NodeSpec> nodes) {
  new_nodes_ = std::move(nodes);
  update_in_turn();
}

void ContactPublisher::update_in_turn() {
  if (new_nodes_.empty() || writing_) return;
  if (Clock::now() < next_update_) return update_.at(next_update_, [this] { update_in_turn(); });
  next_update_ = Clock::now() + timeouts::contact_update_interval;
  restore();
}

void ContactPublisher::restore() {
  if (!writing_ && !removing_) write(true);
}

void ContactPublisher::write(bool is_restoring) {
  writing_ = true;
  worker_.run(
      [state = state_, is_restoring, nodes = std::exchange(new_nodes_, {})]() -> Result<> {
        if (!nodes.empty()) state->contact.nodes = nodes;
        const std::string path = contact_path(state->contact.credentials.job);
        if (is_restoring && nodes.empty() && access(path.c_str(), F_OK) == 0) return {};
        state->restored |= FERRY_TRY(write_contact(state->contact)) && is_restoring;
        keep_own_release();
        return {};
      },
      [this](const Result<>& written) {
        writing_ = false;
        if (!written) log_debug("commands will not find the job here: {}", written.error().message);
        update_in_turn();
      });
}

void ContactPublisher::remove(Removal removal, net::Task done) {
  if (std::exchange(removing_, true)) return;
  on_removed_ = std::move(done);
  deadline_.after(timeouts::contact_removal, [this] {
    log_warning("the contact file may be left: $FERRY_HOME does not answer");
    std::exchange(on_removed_, nullptr)();
  });
  worker_.run(
      [state = state_, removal] {
        const JobId job = state->contact.credentials.job;
        if (removal == Removal::only_key) {
          if (access(launcher_addresses_path(job).c_str(), F_OK) != 0) remove_own_key(job);
        } else if (removal == Removal::always || state->restored) {
          remove_contact(job);
        }
        return Result<>();
      },
      [this](const Result<>&) {
        deadline_.cancel();
        if (on_removed_) std::exchange(on_removed_, nullptr)();
      });
}

}  // namespace ferry::agent
