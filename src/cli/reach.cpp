#include "cli/reach.h"

#include <filesystem>
#include <map>
#include <set>

#include "agent/job_key.h"
#include "agent/kept_release.h"
#include "agent/request.h"
#include "base/fd.h"
#include "base/log.h"
#include "base/refusal.h"
#include "base/timeouts/commands.h"
#include "cli/call_order.h"
#include "cli/command_line.h"
#include "cli/other_release.h"
#include "net/callee_state.h"
#include "net/echo.h"
#include "net/key_delivery.h"
#include "net/loopback.h"
#include "protocol/release.h"

namespace ferry::cli {
namespace {

// A command searches several times, and should get past the nodes that are off only once.
thread_local std::map<JobId, NodeId> last_reached;

std::vector<NodeId> with_last_reached_second(JobId job, std::vector<NodeId> nodes) {
  if (!last_reached.contains(job)) return nodes;
  const auto last = std::ranges::find(nodes, last_reached.at(job));
  if (last != nodes.end() && last != nodes.begin()) std::rotate(nodes.begin() + 1, last, last + 1);
  return nodes;
}

Duration until(Instant limit, Duration at_most) {
  return limit == never ? at_most : std::clamp<Duration>(limit - Clock::now(), 0s, at_most);
}

class Search {
 public:
  Search(net::Loop& loop, Contact contact, std::vector<NodeId> candidates, OnReached done,
         Instant limit, protocol::LaunchRequest request = protocol::Ping{})
      : loop_(loop),
        contact_(std::move(contact)),
        candidates_(std::move(candidates)),
        done_(std::move(done)),
        limit_(limit),
        request_(std::move(request)),
        next_step_(loop),
        next_call_(loop) {
    next_call_.after(0s, [this] {
      take_step();
      fill_up();
    });
  }

 private:
  CallOrder begin_order() {
    std::vector<NodeId> machines = candidates_;
    gone_ =
        std::erase_if(machines, [&](NodeId node) { return contact_.nodes.at(node).is_vacant(); });
    return CallOrder(machines);
  }

  void fill_up() {
    // A command that runs for long may have seen every machine of the job replaced.
    if (gone_ == contact_.nodes.size() && contact_.learn_from_file()) {
      refused_afar_ = 0;
      order_ = begin_order();
      take_step();
    }
    if (gone_ == contact_.nodes.size() && refused_afar_ > 0 && !has_ended_)
      return next_call_.after(until(limit_, timeouts::echo_answer), [this] { finish(failure()); });
    if (order_.is_over()) return finish(failure());
    take(order_.fill_up());
  }

  void take(const CallOrder::Step& step) {
    for (const NodeId node : step.dropped) calls_.erase(node);
    for (const NodeId node : step.called) call(node);
  }

  void take_step() {
    take(order_.take_step());
    next_step_.after(timeouts::agent_call_head_start, [this] { take_step(); });
  }

  void call(NodeId node) {
    calls_[node] = agent::request(
        loop_, contact_.nodes.at(node).address, contact_.credentials, request_,
        until(limit_, timeouts::agent_ping),
        [this, node](const auto& answer) { hear(node, answer); }, net::Packets::usual,
        [this, node] { order_.on_connected(node); });
  }

  void hear(NodeId node, const Result<agent::Response>& answer) {
    if (!answer) return give_up(node, answer.error());
    if (const auto* declined = std::get_if<protocol::Declined>(&answer->reply))
      return give_up(node, {declined->reason});
    const auto* serving = std::get_if<protocol::Serving>(&answer->reply);
    if (serving == nullptr || serving->this_job)
      return finish(Reached{node, answer->connection, answer->reply});
    has_ended_ |= serving->ending.has_value();
    give_up(node,
            {.message = "its agent does not serve the job", .kind = ErrorKind::job_not_served});
  }

  void give_up(NodeId node, Error error) {
    const int number = error.error_number;
    // The port of an agent that is just dying takes a call and then resets it.
    if ((number == ECONNRESET || number == EPIPE) && called_again_.insert(node).second)
      return call(node);
    kind_ = error.kind;
    if (kind_ == ErrorKind::job_not_served || net::judge_callee(error) != net::CalleeState::unknown)
      ++gone_;
    if (net::is_refusal(error) && !is_on_this_host(node) && ++refused_afar_ <= CallOrder::calls_max)
      echoes_.push_back(
          net::request_echo(loop_, contact_.nodes[node].address, [this] { has_echo_ = true; }));
    absence_ = number == ETIMEDOUT || number == EPROTONOSUPPORT ? number : 0;
    if (first_error_.empty()) {
      first_error_ = fmt::format("{}: {}", contact_.nodes[node].name, error.message);
    }
    end_call(node);
  }

  void end_call(NodeId node) {
    calls_.erase(node);
    order_.on_ended(node);
    next_call_.after(0s, [this] { fill_up(); });
  }

  bool is_on_this_host(NodeId node) const {
    const std::string ip = net::last_found_ip(loop_, contact_.nodes[node].address);
    return net::is_loopback_ip(ip) || (!ip.empty() && net::own_ip_towards(ip) == ip);
  }

  tl::unexpected<Error> failure() const {
    if (contact_.loopback_host && !contact_.loopback_host->is_own()) {
      return fail("job {} listens only within {}; give the command where the job was started",
                  contact_.name, contact_.loopback_host->name);
    }
    if (gone_ == contact_.nodes.size() && has_echo_ && !has_ended_)
      return fail("a firewall refuses the calls to job {}; {}", contact_.name, first_error_);
    if (gone_ == contact_.nodes.size()) {
      if (refused_afar_ == 0 || has_ended_) agent::remove_contact(contact_.credentials.job);
      return fail_as(ErrorKind::job_not_running, "job {} is not running", contact_.name);
    }
    if (candidates_.size() == 1) {
      return tl::unexpected(Error{
          .message = "cannot reach " + first_error_, .error_number = absence_, .kind = kind_});
    }
    return fail("cannot reach any node of job {}; {}", contact_.name, first_error_);
  }

  void finish(Result<Reached> outcome) {
    if (outcome) last_reached[contact_.credentials.job] = outcome->node;
    next_step_.cancel();
    next_call_.cancel();
    calls_.clear();
    echoes_.clear();
    std::exchange(done_, nullptr)(std::move(outcome));
  }

  net::Loop& loop_;
  Contact contact_;
  std::vector<NodeId> candidates_;
  OnReached done_;
  Instant limit_;
  protocol::LaunchRequest request_;
  std::size_t gone_ = 0;
  CallOrder order_ = begin_order();
  net::Timer next_step_;
  net::Timer next_call_;
  std::map<NodeId, net::Pending> calls_;
  std::set<NodeId> called_again_;
  std::vector<net::Pending> echoes_;
  bool has_echo_ = false;         // from a node that has refused the call
  std::size_t refused_afar_ = 0;  // those of gone_ for which a firewall may have answered
  bool has_ended_ = false;        // as an agent remembers
  ErrorKind kind_{};              // of the last node that was given up
  int absence_ = 0;               // the error number of a search for one node
  std::string first_error_;       // the error of the first node that failed
};

std::string list(const std::vector<Contact>& contacts) {
  std::string text;
  for (const Contact& contact : contacts) {
    text += fmt::format("{}{} (id {})", text.empty() ? "" : ", ", contact.name,
                        agent::format_job_id(contact.credentials.job));
  }
  return text;
}

std::vector<Contact> contacts_named(const std::string& name) {
  std::vector<Contact> contacts = agent::read_contacts();
  std::erase_if(contacts, [&](const Contact& contact) {
    return !name.empty() && name != contact.name &&
           name != agent::format_job_id(contact.credentials.job);
  });
  return contacts;
}

// A job that every node denies is in neither list.
struct Liveness {
  std::vector<Contact> answering;
  std::vector<Contact> unreachable;
};

Liveness probe(const std::vector<Contact>& contacts, Instant limit = never, Instant hurry = never) {
  net::Loop loop;
  net::Timer end_of_patience(loop);
  Liveness found;
  std::vector<JobId> denied;
  std::size_t waiting = contacts.size();
  std::vector<net::Pending> searches;
  searches.reserve(contacts.size());
  for (const Contact& contact : contacts) {
    const auto hear = [&](const Result<Reached>& reached) {
      if (reached) found.answering.push_back(contact);
      if (failed_as(reached, ErrorKind::job_not_running)) denied.push_back(contact.credentials.job);
      if (reached && hurry != never) end_of_patience.at(hurry, [&] { loop.stop(); });
      if (!reached && reached.error().kind != ErrorKind::job_not_running)
        found.unreachable.push_back(contact);
      if (--waiting == 0) loop.stop();
    };
    searches.push_back(reach_agent(loop, contact, contact.all_nodes(), hear, limit));
  }
  if (waiting > 0) loop.run();
  if (contacts.size() == 1) return found;  // its file is in no other job's way
  std::ranges::for_each(denied, agent::note_refusal);
  for (const Contact& contact : found.answering) agent::forget_refusal(contact.credentials.job);
  return found;
}

void warn_of_unreachable(const std::vector<Contact>& contacts) {
  for (const Contact& contact : contacts) {
    say("ignoring job {}, which no node answers for; if it is over, remove {}", contact.name,
        agent::contact_path(contact.credentials.job));
  }
}

Result<Contact> choose_job(const std::string& name, Instant limit, Instant hurry) {
  const std::vector<Contact> contacts = contacts_named(name);
  if (contacts.size() == 1) return contacts.front();
  auto [answering, unreachable] = probe(contacts, limit, hurry);
  // Only a job's own release can tell whether it runs.
  std::erase_if(unreachable, [&found = answering](const Contact& contact) {
    if (!answers_in_other_release(contact)) return false;
    found.push_back(contact);
    return true;
  });
  if (answering.size() > 1)
    return fail("several jobs run; pick one with --job: {}", list(answering));
  if (answering.empty() && unreachable.size() == 1) return unreachable.front();
  warn_of_unreachable(unreachable);
  if (!answering.empty()) return answering.front();
  if (!unreachable.empty()) return fail("cannot reach any node of the jobs {}", list(unreachable));
  for (const auto& [path, text] : read_older_contact_files())
    say("{} is of a job that an older ferry started; use that version's commands", path);
  return fail_as(ErrorKind::job_not_running, "no job {}is running (looked in {})",
                 name.empty() ? "" : "named " + name + " ", agent::ferry_home());
}

// Whoever has read the ticket could answer too, but not with a key that fits it.
Result<net::Key> fetch_key(const Contact& contact, Instant limit) {
  const net::KeyReceiver receiver;
  const protocol::AskKey question{receiver.public_key()};
  FERRY_TRY(agent::publish(contact.credentials.job, question.public_key));
  net::Loop loop;
  const Result<Reached> reached = await<Reached>(loop, [&](auto done) {
    return std::make_shared<Search>(loop, contact, contact.all_nodes(), done, limit, question);
  });
  agent::withdraw(contact.credentials.job, question.public_key);
  if (!reached) return tl::unexpected(reached.error());
  const auto* answer = std::get_if<protocol::EncryptedKey>(&reached->reply);
  Result<net::Key> key = receiver.decrypt(answer != nullptr ? answer->delivery : "");
  if (key && key->has_ticket(contact.credentials.key)) return key;
  return fail("the answer from {} is not the key of job {}", contact.nodes[reached->node].name,
              contact.name);
}

}  // namespace

std::map<std::string, std::string> read_older_contact_files() {
  constexpr std::string_view old_field = R"("key":)";
  std::map<std::string, std::string> files;
  std::error_code error;
  std::filesystem::directory_iterator entry(agent::jobs_directory(), error);
  for (; !error && entry != decltype(entry)(); entry.increment(error)) {
    std::error_code ignored;
    if (entry->path().extension() != ".json" || !entry->is_regular_file(ignored)) continue;
    std::string text = read_file(entry->path()).value_or("");
    if (const std::size_t at = text.find(old_field); at != text.npos)
      files[entry->path()] = text.replace(at, old_field.size(), R"("ticket":)");
  }
  return files;
}

bool is_over(const Contact& contact, Instant limit) {
  const auto [answering, unreachable] = probe({contact}, limit);
  return answering.empty() && unreachable.empty();
}

bool job_answers(const std::string& name) {
  const auto [answering, unreachable] = probe(contacts_named(name));
  if (std::ranges::any_of(unreachable, answers_in_other_release)) return true;
  warn_of_unreachable(unreachable);
  return !answering.empty();
}

Result<Contact> find_job(const std::string& name, Instant limit, Instant hurry) {
  Contact contact = FERRY_TRY(choose_job(name, limit, hurry));
  FERRY_TRY(agent::switch_to_release(contact.release));
  return with_key(std::move(contact), limit);
}

int reject_usage(const std::string& job, const Error& error) {
  if (std::ranges::any_of(contacts_named(job), is_of_other_release)) {
    if (const Result<Contact> found = find_job(job); !found) say("{}", found.error().message);
  }
  return give_up(exit_bad_usage, error);
}

Result<Contact> with_key(Contact contact, Instant limit) {
  if (contact.credentials.is_ticket)
    contact.credentials = {contact.credentials.job, FERRY_TRY(fetch_key(contact, limit))};
  return contact;
}

// A node may die after it has answered the Ping and before it sends the spec. The other nodes are
// then tried.
Result<protocol::JobSpec> fetch_spec(const Contact& contact, Instant limit) {
  std::vector<NodeId> unasked = contact.all_nodes();
  net::Loop loop;
  while (!unasked.empty()) {
    const Reached reached = FERRY_TRY(await<Reached>(
        loop, [&](auto done) { return reach_agent(loop, contact, unasked, done, limit); }));
    std::erase(unasked, reached.node);
    auto response = await<agent::Response>(loop, [&](auto done) {
      return agent::request(loop, contact.nodes[reached.node].address, contact.credentials,
                            protocol::AskSpec{}, until(limit, timeouts::attach), done);
    });
    if (auto* spec = response ? std::get_if<protocol::JobSpec>(&response->reply) : nullptr) {
      return std::move(*spec);
    }
  }
  return fail("job {} is not running any more", contact.name);
}

Result<protocol::LaunchReply> ask_agent(const protocol::Address& address,
                                        const net::Credentials& credentials,
                                        const protocol::LaunchRequest& request) {
  net::Loop loop;
  const auto ask = [&](auto done) {
    return agent::request(loop, address, credentials, request, timeouts::agent_ping, done);
  };
  return FERRY_TRY(await<agent::Response>(loop, ask)).reply;
}

net::Pending reach_agent(net::Loop& loop, const Contact& contact, std::vector<NodeId> candidates,
                         OnReached done, Instant limit) {
  return std::make_shared<Search>(
      loop, contact, with_last_reached_second(contact.credentials.job, std::move(candidates)),
      std::move(done), limit);
}

net::Pending reach_any_agent(net::Loop& loop, const Contact& contact, OnReached done) {
  return reach_agent(loop, contact, contact.all_nodes(), std::move(done));
}

net::Pending ask_any_agent(net::Loop& loop, const Contact& contact, protocol::LaunchRequest request,
                           OnReached done) {
  return std::make_shared<Search>(loop, contact, contact.all_nodes(), std::move(done), never,
                                  std::move(request));
}

}  // namespace ferry::cli
