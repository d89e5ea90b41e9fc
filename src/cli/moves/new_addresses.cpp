#include "cli/moves/new_addresses.h"

#include <list>
#include <set>

#include "agent/request.h"
#include "base/timeouts/commands.h"

namespace ferry::cli {
namespace {

class AddressSearch {
 public:
  AddressSearch(net::Loop& loop, Contact& contact) : loop_(loop), contact_(contact) {}

  void run(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) look_up(node);
    await_calls();
    if (!unresolved_.empty()) ask_job();
    await_calls();
  }

 private:
  template <class Handle>
  auto counted(Handle handle) {
    ++unanswered_;
    return [this, handle](const auto& answer) {
      handle(answer);
      if (--unanswered_ == 0) loop_.stop();
    };
  }

  void await_calls() {
    net::Timer timer(loop_);
    timer.at(limit_, [this] { loop_.stop(); });
    while (unanswered_ > 0 && Clock::now() < limit_) loop_.run();
  }

  void look_up(NodeId node) {
    const protocol::Address& address = contact_.nodes.at(node).address;
    calls_.push_back(net::find_ip(loop_, address, counted([this, node, &address](const auto&) {
                                    if (net::last_found_ip(loop_, address).empty())
                                      unresolved_.insert(node);
                                  })));
  }

  void ask_job() {
    calls_.push_back(
        reach_any_agent(loop_, contact_, counted([this](const Result<Reached>& reached) {
                          if (reached)
                            ask(reached->node, protocol::AskAddresses{},
                                [this](const auto& reply) { try_all(reply); });
                        })));
  }

  void try_all(const protocol::LaunchReply& reply) {
    const auto* known = std::get_if<protocol::Addresses>(&reply);
    if (known == nullptr || known->ips.size() != contact_.nodes.size()) return;
    for (const NodeId node : unresolved_) {
      std::string& old = contact_.nodes[node].address.ip_at_launch;
      const std::string& ip = known->ips[node];
      if (ip.empty() || ip == old) continue;
      ask(
          node, protocol::Ping{},
          [&old, ip](const protocol::LaunchReply& answer) {
            const auto* serving = std::get_if<protocol::Serving>(&answer);
            if (serving != nullptr && serving->this_job) old = ip;
          },
          ip);
    }
  }

  void ask(NodeId node, const protocol::LaunchRequest& request,
           std::function<void(const protocol::LaunchReply&)> hear, const std::string& ip = "") {
    calls_.push_back(agent::request(loop_, {contact_.nodes[node].address, ip}, contact_.credentials,
                                    request, timeouts::agent_ping,
                                    counted([hear](const Result<agent::Response>& answer) {
                                      if (answer) hear(answer->reply);
                                    })));
  }

  net::Loop& loop_;
  Contact& contact_;
  Instant limit_ = Clock::now() + timeouts::addresses_from_job;
  std::set<NodeId> unresolved_;
  std::size_t unanswered_ = 0;
  std::list<net::Pending> calls_;
};

}  // namespace

Contact with_new_addresses(net::Loop& loop, Contact contact, const std::vector<NodeId>& nodes) {
  AddressSearch(loop, contact).run(nodes);
  return contact;
}

}  // namespace ferry::cli
