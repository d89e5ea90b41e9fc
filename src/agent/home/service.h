// An agent's part in bringing local files back; see protocol/home/messages.h. It belongs to the
// process and not to a job, since its work begins when the job ends, or in an agent that has none.
#pragma once

#include <atomic>

#include "agent/home/early_rounds.h"
#include "agent/home/outbox.h"

namespace ferry::agent::home {

class Service {
 public:
  // `on_change` is called when is_needed() may have become false.
  Service(net::Loop& loop, net::Task on_change);
  ~Service();

  // ---- For a job, in this order. `from_launch` is false on a node that has rejoined it.

  std::shared_ptr<StoreLog> log_of(JobId id, const std::string& self) {
    return outbox_.log_of(id, self);
  }
  void begin_job(const protocol::JobSpec& spec, NodeId self, const Authority& authority,
                 bool from_launch, EarlyHost early_host);
  void note_nodes(const protocol::JobSpec& spec);            // after a replacement
  void note_stores(JobId id, const Outbox::Stores& stores);  // whenever they may have changed
  void note_real_paths(JobId id, bool are_in_use);  // likewise: by a rank that has no store
  void note_risk(JobId id, bool is_at_risk);        // at its end: this node may soon lose its disks
  void note_first_nodes_at_risk(JobId id, std::set<std::string> nodes);  // likewise

  // When no rank runs here any more, one of these. `done` is called when each store's first node
  // has been tried.
  void note_ranks_gone(JobId id);
  [[nodiscard]] net::Pending bring_back(JobId id, const Outbox::Stores& stores, net::Task done);
  bool has_news(JobId job) const;  // after that: whether the launcher has to ask
  void end_job(JobId id);

  // ---- For the listener.

  // Whether this agent serves the job, or has until a moment ago.
  bool knows(JobId job) const { return jobs_.contains(job); }

  // The caller has been checked, and has sent `hello`.
  void adopt(std::shared_ptr<net::Connection> connection, const net::Credentials& credentials,
             const protocol::home::Hello& hello);

  // Leaves a stream that is not for this service.
  void offer_stream(std::uint64_t ticket, std::unique_ptr<Stream>& stream);

  bool is_needed() const;

 private:
  struct KnownJob {
    KnownJob(net::Loop& loop, NodeId node)
        : self(node), early_check(loop), use_check(loop), expiry(loop) {}

    NodeId self;
    Authority authority;
    std::vector<FirstNode> nodes;
    std::vector<NodeId> first_nodes;  // by rank
    bool from_launch = false;
    bool was_lent = false;        // see Tenure
    bool serves_script = false;   // likewise
    bool is_borrowed = false;     // in a second allocation, which ends with the job
    bool awaits_command = false;  // which may send the files that it has refused for that reason
    bool is_at_risk = false;
    std::set<std::string> nodes_at_risk;
    Duration ranks_left{};
    Fd real_paths_mark;
    std::vector<std::string> directories;
    // Until then no files are taken. Its ranks may still write here, and its stores would pass new
    // files on to theirs.
    bool is_still = false;
    bool has_ended = false;
    bool is_brought_back = false;  // its stores are in the outbox
    bool was_asked = false;        // about them
    std::shared_ptr<StoreLog> log;
    // The launcher's host has another $FERRY_HOME. A worker sets this.
    std::shared_ptr<std::atomic<bool>> has_own_records = std::make_shared<std::atomic<bool>>();
    std::unique_ptr<EarlyRounds> early_rounds;  // from its first store until its end
    EarlyHost early_host;                       // which may be asked until `is_still`
    std::set<std::string> early_roots;          // in which this agent has taken copies
    net::Timer early_check;
    net::Timer use_check;
    net::Timer expiry;
  };

  struct Caller {
    Authority authority;
    std::string self;  // this node's name
    std::optional<Line> line;
    std::optional<Gather> question;  // the last
    Bring brought;
    bool is_holder = false;  // or else a command
    bool is_early = false;   // see Hello
    bool awaits_return = false;
    std::optional<net::Timer> patience;
    net::Pending health_check;
    std::uint64_t ticket = 0;
    std::shared_ptr<Stream> stream;
  };
  using CallerPointer = std::shared_ptr<Caller>;

  void hear(const CallerPointer& caller, const Message& message);
  void gather(const CallerPointer& caller, const Gather& question);
  bool takes_early_copies(JobId job) const;
  Inbox::EarlyPlace early_place_of(JobId id, const std::string& root) const;
  void receive_early(const CallerPointer& caller);
  void tend_early_copies(JobId id, const std::string& last_root);
  void answer_those_who_wait();
  void check_health(Caller& caller);
  static void give_ticket(Caller& caller);
  Inbox::OnDone answer_to(const CallerPointer& caller);
  void drop(const CallerPointer& caller);
  static bool is_only_copy(const KnownJob& job, const image::local::Store& store);
  static std::optional<FirstNode> early_home_of(const KnownJob& job,
                                                const image::local::Store& store,
                                                const image::local::StoredRoot& root);
  image::home::Tenure tenure_of(JobId job) const;

  net::Loop& loop_;
  net::Task on_change_;
  Fd telling_mark_;
  Inbox inbox_;
  Outbox outbox_;
  std::map<JobId, KnownJob> jobs_;
  std::list<CallerPointer> callers_;
};

}  // namespace ferry::agent::home
