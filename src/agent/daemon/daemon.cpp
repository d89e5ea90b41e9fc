#include "agent/daemon/daemon.h"

#include <fmt/format.h>

#include <algorithm>

#include "agent/contact.h"
#include "agent/daemon/closed_host.h"
#include "agent/drained_boot.h"
#include "agent/home/left_seals.h"
#include "agent/part_variables.h"
#include "base/log.h"
#include "base/overloaded.h"
#include "base/timeouts/job.h"
#include "image/cpu/features.h"
#include "image/disk_identity.h"
#include "image/local/disks.h"
#include "link/fabric/device.h"
#include "link/rdma/loopback.h"
#include "net/echo.h"
#include "net/interfaces.h"
#include "net/port_owner.h"

namespace ferry::agent {
namespace {

std::optional<protocol::Declined> check_rdma(const protocol::JobSpec& spec) {
  if (spec.link == "auto" || spec.link == "tcp" || spec.parts.empty()) return std::nullopt;
  const auto driver = link::fabric::choose_driver(spec.link, variables_of(spec.parts.front()));
  const Result<> usable = link::rdma::check_device(*driver);
  if (usable) return std::nullopt;
  return protocol::Declined{fmt::format(
      "--link {} needs {} on every node, but {}; or use --link auto", spec.link,
      spec.link == "rdma" ? "RDMA" : "a provider of libfabric", usable.error().message)};
}

constexpr std::size_t other_commands_max = 256;
constexpr std::size_t endings_max = 1024;

bool has_sound_programs(const protocol::JobSpec& spec) {
  const auto binds_soundly = [](const protocol::Part& part) { return part.binding.is_valid(); };
  const auto can_start = [&](const protocol::Program& program) {
    return !program.arguments.empty() && program.part < spec.parts.size();
  };
  const auto exists = [&](std::uint32_t program) { return program < spec.programs.size(); };
  return !spec.programs.empty() && spec.rank_programs.size() == spec.rank_count() &&
         std::ranges::all_of(spec.parts, binds_soundly) &&
         std::ranges::all_of(spec.programs, can_start) &&
         std::ranges::all_of(spec.rank_programs, exists);
}

bool is_sound(const protocol::Offer& offer) {
  const NodeId node_count = offer.spec.node_count();
  return offer.nodes.first < offer.nodes.end && offer.nodes.end <= node_count &&
         has_sound_programs(offer.spec) &&
         std::ranges::all_of(
             offer.spec.first_nodes, [&](NodeId node) { return node < node_count; });
}

// Checks that the call was meant for this node. A process that has taken the port of a dead node
// could relay that node's calls to another node.
bool is_meant(const net::Callee& callee, const protocol::JobSpec& spec, NodeId node) {
  return callee.job == spec.id && callee.is_listed_at(spec.nodes[node].address);
}

std::optional<protocol::Declined> check_interfaces(net::Patterns patterns) {
  if (patterns.empty()) return std::nullopt;
  std::vector<std::string> found;
  for (const net::Interface& interface : net::list_interfaces()) {
    if (net::matches(interface, patterns)) return std::nullopt;
    found.push_back(fmt::format("{} at {}", interface.name, net::ip_text(interface)));
  }
  return protocol::Declined{fmt::format(
      "it needs an interface that is up and matches {}, and has [{}]; change or drop --interface",
      fmt::join(patterns, ","), fmt::join(found, ", "))};
}

// NAT and forwarded ports are trusted like the network, but the other users of this host are not.
std::optional<protocol::Declined> check_relay(const net::Callee& callee) {
  const std::optional<uid_t> user = net::find_other_user_at(callee.endpoint);
  if (!user) return std::nullopt;
  return protocol::Declined{
      fmt::format("its calls come through a process of user {} at {}; list the agent's own "
                  "address, or forward the port as root or as the agent's user",
                  *user, callee.endpoint)};
}

}  // namespace

Daemon::Daemon(net::Loop& loop, Fd socket, const net::AgentKey& key, Lifetime lifetime,
               std::string name)
    : loop_(loop),
      key_(key),
      lifetime_(lifetime),
      name_(std::move(name)),
      home_(loop, [this] { stop_if_done(); }),
      idle_after_(loop),
      echo_(net::serve_echo(loop, socket.get())),
      listener_(loop, std::move(socket), key, listener_handlers()) {
  if (lifetime == Lifetime::standing) drain_socket_.emplace(loop_);
  // These open what outlasts every job.
  std::ignore = image::local::describe_disks();
  std::ignore = image::own_disk_identity();
  await_offer();
}

void Daemon::await_offer() {
  if (lifetime_ != Lifetime::one_job || job_ || reservation_) return;
  time_out_after(timeouts::offer_wait, "no job was offered");
}

void Daemon::time_out_after(Duration timeout, const char* what) {
  idle_after_.after(timeout, [=, this] {
    log_warning("timeout: {} in {:g} s", what, to_seconds(timeout));
    become_idle();
  });
}

void Daemon::shut_down(int signal_number) {
  log_info("agent got SIG{}", sigabbrev_np(signal_number));
  lifetime_ = Lifetime::one_job;
  is_quitting_ = true;
  if (job_) return job_->quit(signal_number);
  must_quit_ = true;
  become_idle();
}

net::Listener::Handlers Daemon::listener_handlers() {
  return {
      .on_node =
          [this](const net::Callee& callee, NodeId caller, Incarnation incarnation,
                 ConnectionPointer connection) {
            if (Job* job = start_if_reserved(callee))
              job->adopt_node(caller, incarnation, std::move(connection));
          },
      .on_command =
          [this](const net::Callee& callee, ConnectionPointer connection) {
            if (Job* job = serving(callee)) return job->adopt_command(std::move(connection));
            adopt_other_command(callee, std::move(connection));
          },
      .on_stream =
          [this](const net::Callee& callee, NodeId caller, std::uint64_t ticket,
                 std::unique_ptr<Stream> stream) {
            home_.offer_stream(ticket, stream);
            if (!stream) return;
            if (Job* job = serving(callee)) job->adopt_stream(caller, ticket, std::move(stream));
          },
      .on_home = std::bind_front(&Daemon::adopt_other_command, this),  // it outlasts the job
      .on_link =
          [this](Fd socket, ByteView hello) {
            if (job_) job_->adopt_link(std::move(socket), hello);
          },
      .on_ticket = std::bind_front(&Daemon::adopt_other_command, this),
  };
}

Job* Daemon::serving(const net::Callee& callee) {
  return job_ && is_meant(callee, job_->spec(), job_->self()) ? job_.get() : nullptr;
}

// No node of the job calls before the launcher has sent Start. So such a call counts as the Start,
// which is still on its way.
Job* Daemon::start_if_reserved(const net::Callee& callee) {
  if (reservation_ && reservation_->offer.spec.id == callee.job) start_reserved();
  return serving(callee);
}

void Daemon::start_reserved() {
  if (!reservation_ || !reservation_->accepted) return;
  reservation_->others->start();
  protocol::Offer offer = std::move(reservation_->offer);
  reservation_.reset();
  serve(std::move(offer));
}

void Daemon::adopt_other_command(const net::Callee& callee, ConnectionPointer connection) {
  if (other_commands_.size() == other_commands_max) close_other_command(other_commands_.front());
  const std::weak_ptr caller = connection;
  connection->start(
      [this, callee, caller](net::Topic topic, ByteView bytes) {
        handle_other_command(callee, caller.lock(), topic, bytes);
      },
      [this, caller](const Error&) { close_other_command(caller.lock()); });
  other_commands_.push_back(std::move(connection));
}

void Daemon::close_other_command(const ConnectionPointer& connection) {
  connection->close();
  other_commands_.remove(connection);
}

void Daemon::handle_other_command(const net::Callee& callee, const ConnectionPointer& connection,
                                  net::Topic topic, ByteView bytes) {
  auto request = decode<protocol::LaunchRequest>(bytes);
  if (topic == net::Topic::launch && request) {
    if (callee.by_ticket) return handle_ticket(callee, connection, *request);
    return handle_launch_request(callee, connection, std::move(*request));
  }
  if (topic != net::Topic::home || callee.by_ticket) return close_other_command(connection);
  other_commands_.remove(connection);
  if (const auto message = decode<home::Message>(bytes)) handle_home(callee, connection, *message);
}

// Whoever reads a file server's traffic has the ticket. So it gets no other request through.
void Daemon::handle_ticket(const net::Callee& callee, const ConnectionPointer& connection,
                           const protocol::LaunchRequest& request) {
  Job* job = start_if_reserved(callee);
  const auto* question = std::get_if<protocol::AskKey>(&request);
  if (job == nullptr || question == nullptr)
    return reply(*connection, protocol::Serving{job != nullptr});
  job->deliver_key(question->public_key, connection);
}

void Daemon::handle_launch_request(const net::Callee& callee, ConnectionPointer connection,
                                   protocol::LaunchRequest request) {
  const auto ping = [&](protocol::Ping) {
    // The command has found a contact file, which is written only after all agents have accepted.
    Job* job = start_if_reserved(callee);
    reply(*connection, protocol::Serving{job != nullptr, ending_of(callee.job)});
    if (job == nullptr) return;
    other_commands_.remove(connection);
    job->adopt_command(connection);
  };
  const auto dismiss = [&](protocol::Dismiss) {
    reply(*connection, protocol::Accepted{});
    if (!job_ && lifetime_ == Lifetime::one_job) become_idle();
  };
  const auto stay = [&](protocol::Stay) {
    reply(*connection, protocol::Accepted{});
    await_offer();
  };
  const auto tell_cpu = [&](protocol::AskCpu& question) {
    survey_cpus(callee.job, question, connection);
  };
  const auto tell_interfaces = [&](protocol::AskInterfaces question) {
    const Job* job = start_if_reserved(callee);
    reply(*connection, job != nullptr ? job->tell_interfaces(question.asker) : net::Interfaces());
  };
  std::visit(
      Overloaded{ping, dismiss, stay, tell_cpu, tell_interfaces,
                 [&](protocol::Offer& offer) { consider(callee, connection, std::move(offer)); },
                 [&](auto&) { close_other_command(connection); }},
      request);
}

// As with an offer, only a holder of the root key can have this agent call other addresses.
void Daemon::survey_cpus(JobId job, const protocol::AskCpu& question,
                         const ConnectionPointer& asker) {
  if (question.others.empty()) return reply(*asker, protocol::Cpu{image::host_cpu_features()});
  if (key_.only_job || !net::equal_in_constant_time(question.permit, key_.key.permit_for(job)))
    return reply(*asker,
                 protocol::Declined{"an agent calls others only for a holder of the root key"});
  const auto survey = cpu_surveys_.emplace(cpu_surveys_.end());
  survey->emplace(
      loop_, question.others, job, key_.key, [=, this](const Result<image::CpuFeatures>& theirs) {
        if (theirs) {
          reply(*asker, protocol::Cpu{image::common_features(*theirs, image::host_cpu_features())});
        } else {
          reply(*asker, protocol::Declined{theirs.error().message});
        }
        cpu_surveys_.erase(survey);
      });
}

// Whoever may bring files may write anywhere. So the key of a job that is long over is not enough.
void Daemon::handle_home(const net::Callee& callee, ConnectionPointer connection,
                         const home::Message& message) {
  const auto* hello = std::get_if<home::Hello>(&message);
  if (hello == nullptr) return;
  const bool is_its_job = key_.only_job == callee.job;
  const bool has_permit =
      !key_.only_job && net::equal_in_constant_time(hello->permit, key_.key.permit_for(callee.job));
  std::optional<protocol::Declined> objection;
  if (!home_.knows(callee.job)) {
    objection = is_its_job || has_permit ? check_identity(hello->node, callee, *connection)
                                         : protocol::Declined{"its agent has not served the job"};
  }
  if (objection)
    return connection->send(net::Topic::home, home::Message(home::Refused{objection->reason}));
  home_.adopt(std::move(connection), {callee.job, key_.for_job(callee.job)}, *hello);
  show_return_duty();
  is_done_ |= is_its_job && !job_ && !hello->is_early;  // it was started for this caller
}

void Daemon::consider(const net::Callee& callee, ConnectionPointer connection,
                      protocol::Offer offer) {
  if (offer.spec.id != callee.job || !is_sound(offer)) {
    return reply(*connection, protocol::Declined{"an agent was sent a malformed job"});
  }
  const std::string& name = offer.spec.nodes[offer.nodes.first].name;
  auto objection = objection_to(offer);
  if (!objection) objection = check_identity(name, callee, *connection);
  if (!objection && !offer.running) objection = check_interfaces(offer.spec.interfaces);
  if (!objection && !offer.running) objection = check_rdma(offer.spec);
  if (objection) {
    objection->reason = fmt::format("cannot use node {}: {}", name, objection->reason);
    log_warning("job {}: declined: {}", offer.spec.name, objection->reason);
    return reply(*connection, *objection);
  }
  if (job_) become_idle();  // it gives way
  if (offer.running) {
    reply(*connection, protocol::Accepted{});
    return serve(std::move(offer));
  }
  other_commands_.remove(connection);
  reserve(std::move(connection), std::move(offer));
}

std::optional<protocol::Declined> Daemon::objection_to(const protocol::Offer& offer) const {
  using protocol::Declined;
  if (offer.version != FERRY_VERSION) {
    return Declined{
        fmt::format("its agent runs ferry {} and the launcher {}; install the same on both",
                    FERRY_VERSION, offer.version)};
  }
  if (!is_permitted(offer)) {
    return Declined{"its agent takes a job only from a holder of the root key"};
  }
  if (reservation_ && reservation_->offer.spec.id == offer.spec.id &&
      reservation_->offer.nodes.first != offer.nodes.first) {
    const protocol::Offer& first = reservation_->offer;
    return Declined{fmt::format("its agent is also that of node {}; list each agent once",
                                first.spec.nodes[first.nodes.first].name)};
  }
  if (!offer.running && is_host_closed()) return Declined{std::string(closed_host_advice)};
  if (is_done_) return Declined{"its agent is about to exit"};
  if (job_ && job_->ending()) {
    return Declined{fmt::format("its agent keeps the last output of job {0}; take that with "
                                "`ferry attach --job {0}`",
                                job_->spec().name),
                    true};
  }
  if (reservation_ || (job_ && !gives_way_to(offer))) {
    const std::string& name = job_ ? job_->spec().name : reservation_->offer.spec.name;
    return Declined{
        fmt::format("its agent is busy with job {}, and serves one job at a time", name), !job_};
  }
  const bool is_late = offer.spec.id == last_job_ &&
                       (!offer.running || Clock::now() < last_job_ended_ + timeouts::late_offer);
  if (is_late || ending_of(offer.spec.id)) {
    return Declined{"its agent has already served this job"};
  }
  return std::nullopt;
}

// A job that does still run offers itself again, and only loses a spare for a while.
bool Daemon::gives_way_to(const protocol::Offer& offer) const {
  return lifetime_ == Lifetime::standing && !offer.running && offer.spec.id != job_->spec().id &&
         job_->is_still_looking();
}

// An agent with only a job's key has been told the permit's digest. Its user has started it for
// that one job, which it joins with no ranks.
bool Daemon::is_permitted(const protocol::Offer& offer) const {
  if (key_.only_job) {
    return offer.running && offer.spec.id == key_.only_job &&
           net::digest_of_permit(offer.permit) == key_.permit_digest;
  }
  return net::equal_in_constant_time(offer.permit, key_.key.permit_for(offer.spec.id));
}

std::optional<protocol::Declined> Daemon::check_identity(const std::string& node,
                                                         const net::Callee& callee,
                                                         const net::Connection& connection) const {
  const std::string own = connection.local_endpoint();
  if (!name_.empty()) {
    if (name_ == node) return own == callee.endpoint ? std::nullopt : check_relay(callee);
    return protocol::Declined{
        fmt::format("its address leads to the agent of node {}; check the list of hosts, and who "
                    "listens at {}",
                    name_, callee.endpoint)};
  }
  if (own == callee.endpoint) return std::nullopt;
  return protocol::Declined{
      fmt::format("a call to {} reached the agent at {}; if that forwarding is intended, start the "
                  "agent with --name {}",
                  callee.endpoint, own, node)};
}

void Daemon::reserve(ConnectionPointer parent, protocol::Offer offer) {
  const protocol::NodeRange others{offer.nodes.first + 1, offer.nodes.end};
  // The only message that the parent can still send is Start.
  parent->start([this](net::Topic, ByteView) { start_reserved(); },
                [this](const Error&) { become_idle(); });
  reservation_ = Reservation{std::move(offer), std::move(parent)};
  reservation_->others =
      std::make_unique<Offering>(loop_, reservation_->offer.spec, key_.key, others,
                                 [this](const Result<>& outcome) { answer_parent(outcome); });
  time_out_after(timeouts::reserved_agent, "the launcher did not start the job");
  const protocol::JobSpec& spec = reservation_->offer.spec;
  const NodeId self = reservation_->offer.nodes.first;
  if (spec.agents.launcher == protocol::Launcher::stand_in || spec.first_ranks_on(self).empty())
    return;
  ++reservation_->awaited_answers;
  reservation_->seal_check = std::make_unique<net::Worker>(loop_);
  reservation_->seal_check->run(
      [spec, self] {
        return Result<Result<>>(tl::in_place, agent::home::check_left_seals(spec, self));
      },
      [this, name = spec.nodes[self].name](const Result<Result<>>& checked) {
        if (!checked || *checked) return answer_parent({});
        answer_parent(fail("cannot use node {}: {}", name, checked->error().message));
      });
}

void Daemon::answer_parent(const Result<>& outcome) {
  if (outcome && --reservation_->awaited_answers > 0) return;
  reservation_->accepted = outcome.has_value();
  if (outcome) return reply(*reservation_->parent, protocol::Accepted{});
  log_warning("job {}: not started: {}", reservation_->offer.spec.name, outcome.error().message);
  reply(*reservation_->parent, protocol::Declined{outcome.error().message});
  become_idle();
}

void Daemon::serve(protocol::Offer offer) {
  idle_after_.cancel();
  is_done_ = false;
  const net::Credentials credentials{offer.spec.id, key_.for_job(offer.spec.id)};
  log_info("job {} ({}): {} as node {}; {} ranks, {} nodes, node timeout {:g} s", offer.spec.name,
           format_job_id(offer.spec.id), offer.running ? "rejoining" : "starting",
           offer.spec.nodes[offer.nodes.first].name, offer.spec.rank_count(),
           offer.spec.node_count(), to_seconds(offer.spec.node_timeout));
  const bool rejoins = offer.running;
  // The job is destroyed from the loop, and not from within one of its own parts.
  job_ = std::make_unique<Job>(loop_, std::move(offer), credentials, home_,
                               [this] { idle_after_.after(0s, [this] { become_idle(); }); });
  job_->start();
  // A later `ferry drain --here` finds the job's own socket. Only root's holds for a new job.
  const bool has_order = drain_socket_ && drain_socket_->take_orders();
  if (const auto kept = unreported_holds_.extract(job_->spec().id)) {
    for (const Party party : kept.mapped())
      job_->drain(party, "it was drained before it lost touch");
  }
  if ((has_order && rejoins) || is_host_closed() ||
      (key_.only_job && is_boot_drained(*key_.only_job)))
    job_->drain({Holder::host}, "ferry drain --here, before its agent joined");
}

void Daemon::become_idle() {
  idle_after_.cancel();
  reservation_.reset();
  if (job_) {
    log_info("job {}: over on this node", job_->spec().name);
    last_job_ = job_->spec().id;
    last_job_ended_ = Clock::now();
    if (auto ending = job_->binding_ending()) endings_.emplace_back(last_job_, std::move(*ending));
    if (endings_.size() > endings_max) endings_.pop_front();
    if (auto holds = job_->unreported_holds(); !holds.empty())
      unreported_holds_[last_job_] = std::move(holds);
    if (drain_socket_) drain_socket_->take_orders();  // the job has had them too
    job_.reset();
    home_.end_job(last_job_);
  }
  is_done_ = lifetime_ == Lifetime::one_job;
  // The machine may go when this agent does, and the launcher may be about to fetch its files.
  if (is_quitting_) {
    quit_after_.after(timeouts::agent_quit, [this] {
      must_quit_ = true;
      stop_if_done();
    });
  }
  stop_if_done();
}

void Daemon::show_return_duty() {
  return_duty_.set(home_.is_needed() ? "the local files of a job that has ended are going home"
                                     : "");
}

void Daemon::stop_if_done() {
  show_return_duty();
  if (is_done_ && (must_quit_ || !home_.is_needed())) loop_.stop();
}

std::optional<protocol::tree::Ending> Daemon::ending_of(JobId job) const {
  const auto known = std::ranges::find(endings_, job, &decltype(endings_)::value_type::first);
  return known != endings_.end() ? std::optional(known->second) : std::nullopt;
}

}  // namespace ferry::agent
