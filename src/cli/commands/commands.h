#pragma once

#include "cli/exit_status.h"
#include "cli/options.h"

// One function per command of docs/cli.md. They throw InputError (exit status 2),
// client::UnavailableError (3) and other exceptions (1).
namespace neroli::cli {

using Command = ExitStatus (*)(const Options&);

// solve_commands.cc
ExitStatus run_solve(const Options& options);
ExitStatus run_submit(const Options& options);

// file_commands.cc
ExitStatus run_check(const Options& options);
ExitStatus run_reference(const Options& options);
ExitStatus run_verify(const Options& options);

// render_command.cc
ExitStatus run_render(const Options& parsed_options);

// generate_command.cc
ExitStatus run_generate(const Options& options);

// hints_command.cc
ExitStatus run_hints(const Options& options);

// job_commands.cc
ExitStatus run_jobs(const Options& options);
ExitStatus run_status(const Options& options);
ExitStatus run_result(const Options& options);
ExitStatus run_cancel(const Options& options);

// delete_command.cc
ExitStatus run_delete(const Options& options);

// backup_commands.cc
ExitStatus run_export(const Options& options);
ExitStatus run_import(const Options& options);

// cluster_commands.cc
ExitStatus run_node(const Options& options);
ExitStatus run_cluster_init(const Options& options);
ExitStatus run_cluster_up(const Options& options);
ExitStatus run_cluster_down(const Options& options);
ExitStatus run_cluster_restart(const Options& options);
ExitStatus run_cluster_status(const Options& options);

// recover_command.cc
ExitStatus run_cluster_bootstrap(const Options& options);
ExitStatus run_cluster_recover(const Options& options);

// resize_command.cc
ExitStatus run_cluster_resize(const Options& options);

// credential_commands.cc
ExitStatus run_cluster_reload(const Options& options);
ExitStatus run_cluster_rotate(const Options& options);
ExitStatus run_cluster_add_token(const Options& options);
ExitStatus run_cluster_list_tokens(const Options& options);
ExitStatus run_cluster_revoke_token(const Options& options);

}  // namespace neroli::cli
