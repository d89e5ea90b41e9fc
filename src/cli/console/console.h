// The launcher's end of a running job, for `ferry run` and `ferry attach`. It hangs on the root of
// the tree, prints the ranks' output in whole lines, feeds rank 0 and learns how the job ended.
// It holds nothing that the job needs, so it may come late, go, and be replaced.
#pragma once

#include "net/mesh.h"
#include "protocol/job_spec.h"
#include "protocol/report.h"

namespace ferry::cli {

class Console {
 public:
  struct Options {
    bool tag_output = false;
    bool feed_input = true;       // otherwise rank 0 reads the end of its input at once
    Incarnation predecessor = 0;  // the last launcher that the job has had
  };

  // `mesh` belongs to launcher_node; its topics `tree` and `output` are taken here, and the others
  // are free. `on_end` is called once, when all output has been written. Saying the verdict's
  // reason is left to the caller.
  Console(net::Loop& loop, net::Mesh& mesh, const protocol::JobSpec& spec, Options options,
          std::function<void(const protocol::Verdict&)> on_end);
  ~Console();

  // Reaches every rank once.
  void signal(int number);

  // For Ctrl-C or a failed launch. The first verdict wins, and comes back through `on_end`.
  void stop_job(protocol::Verdict verdict);

  // The caller saw that agent's process end, which spares the job the wait for the node timeout.
  void agent_died(NodeId node);

  // After `on_end`: whether the job may live on. Then the launcher has lost touch with it, has been
  // replaced, or cannot write its output.
  bool lost_touch() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ferry::cli
