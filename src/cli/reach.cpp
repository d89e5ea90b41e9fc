#include "cli/reach.h"

#include <map>
#include <numeric>

#include "protocol/launch_messages.h"

namespace ferry::cli {
namespace {

constexpr Duration answer_timeout = 10s;
constexpr Duration head_start = 100ms;
constexpr std::size_t calls_max = 128;

class Search {
 public:
  Search(net::Loop& loop, Contact contact, std::vector<NodeId> candidates, OnReached done)
      : loop_(loop),
        contact_(std::move(contact)),
        candidates_(std::move(candidates)),
        done_(std::move(done)),
        next_call_(loop) {
    next_call_.after(0s, [this] { widen(); });
  }

 private:
  struct Call {
    explicit Call(net::Loop& loop) : deadline(loop) {}
    net::Timer deadline;
    net::Pending dial;
    std::shared_ptr<net::Connection> connection;
  };

  // Doubles the calls under way, so that a rack of silent nodes costs little time.
  void widen() {
    const std::size_t wanted = std::clamp<std::size_t>(2 * calls_.size(), 1, calls_max);
    while (calls_.size() < wanted && called_ < candidates_.size()) call(candidates_[called_++]);
    if (calls_.empty()) return finish(failure());
    next_call_.after(head_start, [this] { widen(); });
  }

  void call(NodeId node) {
    Call& call = calls_.try_emplace(node, loop_).first->second;
    call.deadline.after(answer_timeout, [this, node] { give_up(node, {"it does not answer"}); });
    call.dial = net::dial_agent(loop_, contact_.nodes.at(node).address, contact_.credentials,
                                2 * answer_timeout, [this, node](auto connection) {
                                  if (!connection) return give_up(node, connection.error());
                                  knock(node, *connection);
                                });
  }

  void knock(NodeId node, std::shared_ptr<net::Connection> connection) {
    calls_.at(node).connection = connection;
    connection->start([this, node](net::Topic, ByteView reply) { hear(node, reply); },
                      [this, node](const Error& error) { give_up(node, error); });
    connection->send(net::Topic::launch, protocol::LaunchRequest(protocol::Knock{}));
  }

  void hear(NodeId node, ByteView bytes) {
    const auto reply = decode<protocol::LaunchReply>(bytes);
    const auto* serving = reply ? std::get_if<protocol::Serving>(&*reply) : nullptr;
    const auto connection = calls_.at(node).connection;
    connection->start([](net::Topic, ByteView) {}, [](const Error&) {});
    if (serving == nullptr) return give_up(node, {"it runs another version of ferry"});
    if (!serving->this_job) return give_up(node, {"its agent does not serve the job", ESRCH});
    finish(Reached{node, connection});
  }

  void give_up(NodeId node, Error error) {
    const bool gone = error.error_number == ECONNREFUSED || error.error_number == ESRCH;
    gone_ += gone ? 1 : 0;
    if (complaint_.empty()) {
      complaint_ = fmt::format("{}: {}", contact_.nodes[node].name, error.message);
    }
    calls_.erase(node);
    next_call_.after(0s, [this] { widen(); });
  }

  tl::unexpected<Error> failure() const {
    if (gone_ == contact_.nodes.size()) {
      agent::remove_contact(contact_.credentials.job);
      return tl::unexpected(Error{fmt::format("job {} is not running", contact_.name), ESRCH});
    }
    if (candidates_.size() == 1) return fail("cannot reach {}", complaint_);
    return fail("cannot reach any node of job {}; {}", contact_.name, complaint_);
  }

  void finish(Result<Reached> outcome) {
    next_call_.cancel();
    calls_.clear();
    std::exchange(done_, nullptr)(std::move(outcome));
  }

  net::Loop& loop_;
  Contact contact_;
  std::vector<NodeId> candidates_;
  OnReached done_;
  net::Timer next_call_;
  std::map<NodeId, Call> calls_;
  std::size_t called_ = 0;
  std::size_t gone_ = 0;
  std::string complaint_;  // about the first that failed
};

// A job whose nodes are out of reach may well run on, so it counts as running.
bool is_over(const Contact& contact) {
  net::Loop loop;
  bool over = false;
  const net::Pending search = reach_any_agent(loop, contact, [&](Result<Reached> reached) {
    over = !reached && reached.error().error_number == ESRCH;
    loop.stop();
  });
  loop.run();
  return over;
}

std::string list(const std::vector<Contact>& contacts) {
  std::string text;
  for (const Contact& contact : contacts) {
    text += fmt::format("{}{} (id {})", text.empty() ? "" : ", ", contact.name,
                        agent::format_job_id(contact.credentials.job));
  }
  return text;
}

}  // namespace

Result<Contact> find_job(const std::string& name) {
  std::vector<Contact> contacts = agent::read_contacts();
  std::erase_if(contacts, [&](const Contact& contact) {
    return !name.empty() && name != contact.name &&
           name != agent::format_job_id(contact.credentials.job);
  });
  if (contacts.size() > 1) std::erase_if(contacts, is_over);
  if (contacts.size() == 1) return contacts.front();
  if (contacts.size() > 1) return fail("several jobs run; pick one with --job: {}", list(contacts));
  return fail("no job {}is running (looked in {})", name.empty() ? "" : "named " + name + " ",
              agent::ferry_home());
}

std::vector<Contact> running_jobs() {
  std::vector<Contact> contacts = agent::read_contacts();
  std::erase_if(contacts, is_over);
  return contacts;
}

net::Pending reach_agent(net::Loop& loop, const Contact& contact, std::vector<NodeId> candidates,
                         OnReached done) {
  return std::make_shared<Search>(loop, contact, std::move(candidates), std::move(done));
}

net::Pending reach_any_agent(net::Loop& loop, const Contact& contact, OnReached done) {
  std::vector<NodeId> nodes(contact.nodes.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  return reach_agent(loop, contact, std::move(nodes), std::move(done));
}

}  // namespace ferry::cli
