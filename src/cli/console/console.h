// The launcher's end of a running job, for `ferry run` and `ferry attach`. It attaches to the root
// of the tree, prints the ranks' output in whole lines, feeds rank 0 and learns how the job ended.
// It holds nothing that the job needs, so it may start late, exit, and be replaced.
#pragma once

#include <set>

#include "net/mesh.h"
#include "protocol/history/event.h"
#include "protocol/job_spec.h"
#include "protocol/report.h"

namespace ferry::cli {

class Console {
 public:
  // Whether the job is over too, when the launcher is done.
  enum class DetachOutcome : std::uint8_t { job_over, lost_touch, job_goes_on };
  using OnEnd = std::function<void(const protocol::JobExit&, DetachOutcome)>;

  // `mesh` belongs to launcher_node; its topics `tree` and `output` are taken here, and the others
  // are free. `on_end` is called once, when all output has been written. The caller prints the
  // reason for the job's end. `predecessor` is the job's last launcher, or 0.
  Console(net::Loop& loop, net::Mesh& mesh, const protocol::JobSpec& spec, Incarnation predecessor,
          OnEnd on_end);
  ~Console();

  // The user says that this standard input continues where rank 0's input has stopped.
  void declare_rest_of_input();

  // A reader that closes the pipe then ends only this launcher.
  void let_job_outlast_reader();

  // The signal reaches every rank once.
  void signal(int number);
  bool owes_signals() const;  // the job runs, and has not confirmed them all

  // For Ctrl-C or a failed launch. The first JobExit counts, and is passed to `on_end`.
  void stop_job(protocol::JobExit job_exit);

  // `handle` gets each event of the job once, including earlier events. Call this before the loop
  // runs.
  void on_event(std::function<void(const protocol::history::Event&)> handle);

  // The job's spec, with the machines that it has now. `handle` is called when one has changed.
  const protocol::JobSpec& spec() const;
  void on_new_machine(net::Task handle);

  // The caller saw that agent's process end. The job then need not wait for the node timeout.
  void agent_died(NodeId node);

  // While this is set, a launcher that cannot reach the job does not give up.
  void keep_waiting(bool waits);
  bool is_attached() const;  // to some agent
  bool sees_every_rank() const;
  bool knows_the_end() const;
  bool may_have_missed_stop() const;  // ranks may run on, out of reach

  // The nodes whose last report says that they must be asked about local files, in order.
  std::vector<NodeId> nodes_with_news_of_files() const;
  std::string hidden_files_of(NodeId node) const;  // see DiskCopy
  std::vector<protocol::home::StoreEntry> reported_stores() const;
  std::set<std::string> nodes_in_second_allocations() const;  // as their agents have reported

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ferry::cli
