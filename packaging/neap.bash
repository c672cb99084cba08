# Completion for neap in bash.
# It reads the program's own help, so it knows every command and flag.
_neap() {
  local word=${COMP_WORDS[COMP_CWORD]} path=() earlier pattern
  for earlier in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    [[ $earlier == -* ]] && break
    path+=("$earlier")
  done
  if [[ $word == -* ]]; then
    pattern='s/^  (-[a-z],)?(--[a-z-]+).*/\2/p'
  else
    pattern='/^Subcommands:/,$ s/^  ([a-z-]+).*/\1/p'
  fi
  local choices
  choices=$("${COMP_WORDS[0]}" "${path[@]}" --help 2>/dev/null | sed -En "$pattern")
  mapfile -t COMPREPLY < <(compgen -W "$choices" -- "$word")
}
complete -o default -F _neap neap
