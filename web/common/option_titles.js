// The titles of the editor's controls, by their names in the design and in the API.

export const OPTION_TITLES = {
  textName: "Name",
  format: "Format",
  kind: "Kind",
  target: "Target",
  board_size: "Board size",
  metric: "Metric",
  hardest_start: "Find the hardest start",
  solution_only: "Stop at the solution",
  method: "Method",
  tag: "Tag",
  max_positions: "Position limit",
  max_seconds: "Time limit",
};

// Returns a message of the node with a title for each option that it names as `name` or name=.
export const replaceOptionNames = (message) =>
  message.replace(/`(\w+)`|\bmax_\w+(?==)/g, (text, name = text) =>
    Object.hasOwn(OPTION_TITLES, name) ? `"${OPTION_TITLES[name]}"` : text,
  );
