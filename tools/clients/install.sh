#!/usr/bin/env bash
# Installs the clients that these tests try, apart from Go's. It needs Debian, root and npm.
# With the argument "all" it adds those that CI leaves out: Rails, and the current Django and redis-py, which needs micromamba.
set -euo pipefail
cd "$(dirname "$0")"

packages=(redis-tools python3-redis python3-hiredis python3-django-redis python3-flask-caching php-cli php-redis)
if [ "${1-}" = all ]; then packages+=(ruby-activesupport ruby-redis); fi
if ! dpkg -s "${packages[@]}" >/dev/null 2>&1; then
  apt-get update -qq
  apt-get install -y -qq --no-install-recommends "${packages[@]}" >/dev/null
fi
# This brings a Node of its own, since the current Keyv and connect-redis need version 22.
npm ci --prefix node --no-audit --no-fund --prefer-offline --fetch-timeout 60000 --loglevel error
if [ "${1-}" = all ]; then
  micromamba create -q -y -p "$PWD/current" -c conda-forge django=5.2 'django-redis>=6' 'redis-py>=7'
fi
