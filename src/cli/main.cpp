#include <csignal>

#include "agent/kept_release.h"
#include "base/core_dumps.h"
#include "base/installation.h"
#include "cli/script/script_environment.h"
#include "cli/subcommands.h"
#include "protocol/release.h"
#include "scheduler/submission.h"

int main(int count, char** arguments) {
  using namespace ferry::cli;
  ferry::forbid_core_dumps();  // a core would hold keys
  ferry::set_copy_of_installation(
      ferry::agent::kept_release_directory(ferry::protocol::release_name()));
  remove_program_hook();
  const sigset_t none{};
  pthread_sigmask(SIG_SETMASK, &none, nullptr);  // the caller may have blocked SIGCHLD or SIGTERM
  const std::vector<Subcommand> subcommands = {
      {"run", "Run a job", declare_run},
      {"srun", "Run a job, with the options of srun", declare_srun},
      {ferry::scheduler::submit_command,
       "Submit a script so that Slurm can take any one of its nodes", declare_sbatch},
      {"drain", "Move all ranks off nodes, so that they may lose power", declare_drain},
      {"undrain", "Let drained nodes take ranks again", declare_undrain},
      {"rejoin", "On a node that has left its job: serve the job again", declare_rejoin},
      {"replace", "Give the place of a node that has left to another machine", declare_replace},
      {"roll", "Drain each node in turn, run a command for it, and await its return", declare_roll},
      {"move", "Move ranks to a node", declare_move},
      {"cancel", "Call off drains and moves; the ranks run on", declare_cancel},
      {"set", "Change a setting of a running job", declare_set},
      {"stop", "End a job", declare_stop},
      {"attach", "Take over the output and the signals of a job", declare_attach},
      {"recover", "Finish bringing the local files of a job that has ended back", declare_recover},
      {"status", "Show a job's nodes and ranks", declare_status},
      {"history", "List a job's moves, drains and slow nodes", declare_history},
      {"trace", "Print a job's history as a timeline for Perfetto", declare_trace},
      {"metrics", "Print a job's metrics for Prometheus", declare_metrics},
      {"check", "Try whether this host can run and move ranks", declare_check},
      {"agent", "Serve jobs on this node", declare_agent},
      {"slurm-env", "Print Slurm's variables as they should be after a hand-back",
       declare_slurm_env},
      {"watch", "Give nodes up and bring them back; 'ferry run' starts this", declare_watch},
      {"keep", "Keep the nodes of a script; 'ferry sbatch' has Slurm start this", declare_keep},
  };
  return run_command_line(subcommands, {arguments + 1, arguments + count});
}
