#include "agent/home/service.h"

#include <algorithm>

#include "base/random.h"
#include "base/timeouts/home.h"

namespace ferry::agent::home {

using image::home::Site;

Service::Service(net::Loop& loop, net::Task on_change)
    : loop_(loop),
      on_change_(std::move(on_change)),
      inbox_(loop),
      outbox_(loop, inbox_, std::bind_front(&Service::tenure_of, this)) {}

Service::~Service() {
  for (const CallerPointer& caller : callers_) {
    if (caller->stream) caller->stream->cancel();
  }
}

void Service::begin_job(const protocol::JobSpec& spec, NodeId self, const Authority& authority,
                        bool from_launch) {
  jobs_.erase(spec.id);
  KnownJob& job = jobs_.try_emplace(spec.id, loop_, spec, self).first->second;
  job.authority = authority;
  job.from_launch = from_launch;
  job.directories = directories_of(spec);
  // A loss of power may have brought back what an aborted move had removed. The search clears that.
  if (!from_launch && spec.agents.launcher != protocol::Launcher::stand_in) {
    net::Worker(loop_).run([scope = scope_of_search(directories_of(spec))] {
      std::ignore = catching([&] { return image::local::find_left_stores(scope); });
    });
  }
  note_nodes(spec.id, spec.nodes);
}

void Service::note_nodes(JobId id, const std::vector<protocol::NodeSpec>& nodes) {
  KnownJob& job = jobs_.at(id);
  job.nodes.clear();
  for (const protocol::NodeSpec& node : nodes)
    job.nodes.push_back({.name = node.name, .address = node.address, .former = node.former});
  job.record.note_nodes(nodes);
}

void Service::note_stores(JobId id, const Outbox::Stores& stores) {
  KnownJob& job = jobs_.at(id);
  if (job.is_brought_back) return;
  std::set<std::string> roots;
  for (const auto& store : stores) {
    for (const image::local::StoredRoot& root : store->roots()) roots.insert(root.record.root);
  }
  job.record.note_holders(roots.empty() ? std::vector<NodeId>() : std::vector{job.self},
                          {roots.begin(), roots.end()});
}

net::Pending Service::bring_back(JobId id, const Outbox::Stores& stores, net::Task done) {
  note_stores(id, stores);
  KnownJob& job = jobs_.at(id);
  job.is_brought_back = true;
  outbox_.add(stores);
  outbox_.stop_watching(stores, [this, id] { note_ranks_gone(id); });
  const auto waiter = std::make_shared<net::Task>(std::move(done));
  outbox_.run({.authority = job.authority,
               .self = job.nodes[job.self].name,
               .gather = {id, job.nodes},
               .done = [this, weak = std::weak_ptr(waiter)](const Result<>&) {
                 update_records();
                 if (const auto task = weak.lock()) (*task)();
                 on_change_();
               }});
  return waiter;
}

void Service::note_ranks_gone(JobId id) {
  if (!knows(id) || std::exchange(jobs_.at(id).is_still, true)) return;
  for (const CallerPointer& caller : callers_) {
    if (caller->brought_job == id) give_ticket(*caller);
  }
}

void Service::end_job(JobId id) {
  note_ranks_gone(id);
  jobs_.at(id).has_ended = true;
  jobs_.at(id).expiry.after(timeouts::home_linger, [this, id] {
    if (!callers_.empty() || outbox_.is_busy()) return end_job(id);
    outbox_.forget_done(id);
    inbox_.forget(id);
    jobs_.erase(id);
    on_change_();
  });
}

bool Service::is_needed() const {
  return !callers_.empty() || inbox_.is_busy() || outbox_.is_busy() ||
         std::ranges::any_of(jobs_, [this](const auto& job) { return has_news(job.first); });
}

bool Service::has_news(JobId job) const {
  return knows(job) && !jobs_.at(job).was_asked &&
         std::ranges::any_of(outbox_.outcomes(job), [](const Outcome& outcome) {
           return outcome.kind != Outcome::Kind::returned || outcome.summary.conflict_count > 0 ||
                  !outcome.successor.empty();
         });
}

void Service::note_real_paths(JobId id, bool are_in_use) {
  Duration& left = jobs_.at(id).ranks_left;
  left = are_in_use ? Duration::max() : std::min(left, unix_time());
}

image::home::Tenure Service::tenure_of(JobId job) const {
  if (!knows(job) || !jobs_.at(job).from_launch) return {Site::regained};
  return {Site::kept, jobs_.at(job).ranks_left, jobs_.at(job).directories};
}

void Service::update_records() {
  for (auto& [id, job] : jobs_) {
    const std::vector<Outcome> outcomes = outbox_.outcomes(id);
    if (!job.is_brought_back || !std::ranges::all_of(outcomes, &Outcome::is_done)) continue;
    job.keeps_store |= std::ranges::any_of(outcomes, &Outcome::keeps_store);
    if (!job.keeps_store) job.record.note_holders({}, {});
  }
}

void Service::adopt(std::shared_ptr<net::Connection> connection,
                    const net::Credentials& credentials, const Hello& hello) {
  if (const auto job = jobs_.find(credentials.job); job != jobs_.end()) {
    const std::string& self = job->second.nodes[job->second.self].name;
    if (hello.node != self)
      return connection->send(net::Topic::home, Message(Refused{"its address leads to " + self}));
  }
  const Authority authority = knows(credentials.job) ? jobs_.at(credentials.job).authority
                                                     : Authority{credentials, hello.permit};
  const CallerPointer& caller = callers_.emplace_back(new Caller{authority, hello.node});
  const std::weak_ptr weak(caller);
  caller->line.emplace(
      loop_, std::move(connection),
      [this, weak](const Message& message) { hear(weak.lock(), message); },
      [this, weak](const Error&) { drop(weak.lock()); });
}

void Service::hear(const CallerPointer& caller, const Message& message) {
  if (const auto* question = std::get_if<Gather>(&message)) return gather(caller, *question);
  const auto* bring = std::get_if<Bring>(&message);
  if (bring == nullptr) return;
  caller->brought_job = bring->job;
  if (!knows(bring->job) || jobs_.at(bring->job).is_still) return give_ticket(*caller);
  caller->patience.emplace(loop_).after(timeouts::home_ranks_end,
                                        [waiting = caller.get()] { give_ticket(*waiting); });
}

void Service::give_ticket(Caller& caller) {
  if (caller.ticket != 0) return;
  caller.ticket = random_number();
  caller.line->send(Ticket{caller.ticket});
}

// After a failure the stream stays open until the line closes, so that the sender hears the reason
// first.
void Service::offer_stream(std::uint64_t ticket, std::unique_ptr<Stream>& stream) {
  const auto found = std::ranges::find(callers_, ticket, &Caller::ticket);
  if (ticket == 0 || found == callers_.end() || (*found)->stream) return;
  Caller& caller = **found;
  caller.stream = std::move(stream);
  inbox_.receive({caller.brought_job, caller.self, tenure_of(caller.brought_job)}, caller.stream,
                 [this, weak = std::weak_ptr(*found)](const Result<Summary>& summary) {
                   if (const CallerPointer sender = weak.lock()) {
                     sender->line->send(summary ? Message(Applied{*summary})
                                                : Refused{summary.error().message});
                   }
                   on_change_();
                 });
}

void Service::gather(const CallerPointer& caller, const Gather& question) {
  const auto job_here = jobs_.find(caller->authority.credentials.job);
  const bool has_stores = job_here != jobs_.end() && job_here->second.is_brought_back;
  if (job_here != jobs_.end() && !job_here->second.has_ended && !has_stores)
    return caller->line->send(Refused{"its agent has not finished the job"});
  // An earlier agent of this node may have left the store of ranks that had exited.
  const bool searches = !caller->question && !(has_stores && job_here->second.from_launch);
  caller->question = question;
  outbox_.run({caller->authority, caller->self, question, searches,
               [this, weak = std::weak_ptr(caller), job = question.job](const Result<>& searched) {
                 update_records();
                 if (const CallerPointer asker = weak.lock()) {
                   asker->line->send(searched ? Message(Gathered{outbox_.outcomes(job)})
                                              : Refused{searched.error().message});
                 }
                 on_change_();
               }});
}

void Service::drop(const CallerPointer& caller) {
  if (caller->stream) caller->stream->cancel();
  if (const auto& question = caller->question) {
    outbox_.forget_done(question->job);
    if (question->job && knows(*question->job)) jobs_.at(*question->job).was_asked = true;
  }
  callers_.remove(caller);
  on_change_();
}

}  // namespace ferry::agent::home
