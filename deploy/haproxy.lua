-- Tells haproxy.cfg which caches listen, passes on only as many dials as each asks for, and closes the
-- connections of one that has died or frozen.
--
-- HAProxy's own checks fail by a timeout, which a balancer that is short of processor time causes too. And
-- it can close a server's connections only for every failure alike, a single dial included. So this keeps a few
-- connections to each cache, which no queue of new dials delays, and measures its silence in the others' answers.

local PERIOD_MS = 250
-- While dials wait for a cache, or it has only just begun to listen, it is asked this often.
local SHORT_PERIOD_MS = 50
local STARTING_MS = 1000
local REDIAL_MS = 25
-- They take turns. On a full link, one alone can lose the same packet for seconds on end.
local PROBES = 3
-- A cache is silent if another has answered in this many periods since it was asked, which takes 2 s.
local PERIODS_OF_ANOTHER = 8
-- While no other answers, its clients have nowhere to go, so it gets 8 s.
local PERIODS_ALONE = 32
-- A cache closes a connection that has shown no certificate after 10 s.
local CONNECTION_LIFETIME_MS = 5000
local TIMEOUT_SECONDS = 12
-- A kube-apiserver gets this long for a handshake, and again for an answer. A leader has 10 s to renew its lease.
local APISERVER_TIMEOUT_SECONDS = 4
local APISERVER_PERIOD_MS = 1000
-- Linux repeats a dial ever more slowly, so a machine that returns is found sooner by a new one.
local REDIAL_TIMEOUT_SECONDS = 1
-- An answer that takes this much longer than the quickest has met a full link, which holds further dials.
local FULL_LINK_MS = 100
local FULL_LINK_DIVISOR = 2
-- This often, a cache loses part of its queue if that is so much longer than it would be among all caches.
local SPREAD_PERIOD_MS = 1000
local UNEVEN_FACTOR, UNEVEN_SECONDS = 1.5, 0.5
-- As in haproxy.cfg.
local FULL_WEIGHT = 256

local caches = {}

local function now_ms()
    local now = core.now()
    return now.sec * 1000 + now.usec // 1000
end

-- After a reload, the old process must be able to exit once its last client has left.
local function is_finished()
    local process = core.get_info()
    return process.Stopping == 1 and process.CurrConns == 0
end

-- Lets each of a cache's two servers have `more` connections than now, or as many as haproxy.cfg says if that is nil.
local function allow_dials(cache, more)
    cache.has_queue = false
    for server, most in pairs(cache.limits) do
        local stats = server:get_stats()
        cache.has_queue = cache.has_queue or stats.qcur > 0
        local limit = more and most > 0 and math.max(1, math.min(most, stats.scur + more)) or most
        server:set_maxconn(tostring(limit))
    end
end

local function set_listening(cache, listens)
    if listens and not cache.listens then
        cache.listening_since = now_ms()
        cache.server:set_ready()
    elseif cache.listens and not listens then
        cache.server:set_maint()
    end
    cache.listens = listens
end

-- Returns whether it was answered, and this connection's share of the further dials that the cache wants, if it says.
local function ask(socket)
    local line, share = socket:send("HEAD /livez HTTP/1.1\r\nHost: cache\r\n\r\n"), nil
    while line and line ~= "" do
        line = socket:receive("*l")
        share = share or line and math.tointeger(tonumber(line:lower():match("^tidemark%-more%-dials: (%-?%d+)") or ""))
    end
    return line ~= nil, share
end

local function await_turn(cache)
    local now = now_ms()
    local is_hurried = cache.has_queue or now - cache.listening_since < STARTING_MS
    local period = is_hurried and SHORT_PERIOD_MS or PERIOD_MS
    -- The upper bound holds if the clock is set back.
    cache.last_turn = math.min(math.max(now, cache.last_turn + period), now + PROBES * period)
    core.msleep(cache.last_turn - now)
end

local function start_waiting(cache)
    cache.wait = cache.wait or { periods = 0, periods_of = {} }
end

local function follow_answer(cache, share, took_ms)
    cache.quickest_ms = math.min(cache.quickest_ms or took_ms, took_ms)
    cache.more = share and share * PROBES
    if share and share > 0 and took_ms > cache.quickest_ms + FULL_LINK_MS then
        cache.more = cache.more // FULL_LINK_DIVISOR + 1
    end
    allow_dials(cache, cache.more)
end

-- Only a connection that has been answered can tell silence, so it stays while another awaits its first answer.
local function must_stay(cache)
    return cache.kept_connections < PROBES and not is_finished()
end

local function keep_asking(cache, socket)
    local began, is_first = now_ms(), true
    while math.abs(now_ms() - began) < CONNECTION_LIFETIME_MS or is_first or must_stay(cache) do
        -- The first may lie behind a storm of dials, so its delay says nothing.
        if not is_first then
            await_turn(cache)
            start_waiting(cache)
        elseif cache.is_unheard and not cache.is_silent then
            -- But after a reload, no other question would ever be put to a cache that is already frozen.
            start_waiting(cache)
        end
        local asked = now_ms()
        local has_answered, share = ask(socket)
        cache.wait = nil
        if not has_answered then
            cache.kept_connections = cache.kept_connections - (is_first and 0 or 1)
            return core.msleep(REDIAL_MS)
        end
        cache.kept_connections = cache.kept_connections + (is_first and 1 or 0)
        cache.has_answered, cache.is_silent, cache.is_unheard = true, false, false
        set_listening(cache, true)
        -- At the first answer, the cache may have yet to hear from the other balancers that share it.
        if not (is_first and share) then
            follow_answer(cache, share, math.max(0, now_ms() - asked))
        end
        is_first = false
    end
    cache.kept_connections = cache.kept_connections - 1
end

local function probe(cache, is_scout)
    while not is_finished() do
        local socket = (is_scout or cache.listens) and core.tcp()
        if socket then
            socket:settimeout(cache.listens and TIMEOUT_SECONDS or REDIAL_TIMEOUT_SECONDS)
        end
        if socket and socket:connect(cache.server:get_addr()) then
            -- A frozen cache's kernel still accepts connections.
            set_listening(cache, not cache.is_silent)
            socket:settimeout(TIMEOUT_SECONDS)
            keep_asking(cache, socket)
        else
            if socket then
                set_listening(cache, false)
            end
            core.msleep(REDIAL_MS)
        end
        if socket then
            socket:close()
        end
    end
end

-- Counts one more period of waiting.
local function has_waited_too_long(wait)
    wait.periods = wait.periods + 1
    local is_too_long = wait.periods >= PERIODS_ALONE
    for _, other in pairs(caches) do
        if other.has_answered then
            wait.periods_of[other] = (wait.periods_of[other] or 0) + 1
            is_too_long = is_too_long or wait.periods_of[other] >= PERIODS_OF_ANOTHER
        end
    end
    return is_too_long
end

local function close_connections(name, cache)
    core.Warning(name .. " does not answer, so its clients' connections are closed")
    cache.wait, cache.is_silent = nil, true
    set_listening(cache, false)
    for server in pairs(cache.limits) do
        -- Otherwise its clients could return to it before its checks have timed out.
        server:check_force_down()
        server:shut_sess()
    end
end

-- HAProxy's checks do this for haproxy-control-plane.cfg, but a reload ends them in the process that keeps the older
-- connections. Its clients have kube-apiserver to go to, so it does not matter whether another cache answers.
local function close_older_connections_of_control_plane(cache)
    local section = core.backends["control-plane"]
    for _, server in pairs(section and core.get_info().Stopping == 1 and section.servers or {}) do
        if server:get_addr() == cache.server:get_addr() then
            server:shut_sess()
        end
    end
end

-- Cuts a frozen kube-apiserver that a client of that file has fallen back to. HAProxy's check of /readyz cannot, since
-- a slow etcd fails it too. One that refuses the dial is stopping, and may still finish its writes, so only a timeout
-- counts.
local function watch_apiserver(server)
    while not is_finished() do
        core.msleep(APISERVER_PERIOD_MS)
        if server:get_stats().scur > 0 then
            local host, port = server:get_addr():match("^(.*):(%d+)$")
            local socket, began = core.tcp(), now_ms()
            socket:settimeout(APISERVER_TIMEOUT_SECONDS)
            local has_answered = socket:connect_ssl(host, tonumber(port)) and ask(socket)
            socket:close()
            if not has_answered and now_ms() - began > APISERVER_TIMEOUT_SECONDS * 1000 // 2 then
                server:shut_sess()
            end
        end
    end
end

local function watch_silences()
    while not is_finished() do
        core.msleep(PERIOD_MS)
        for name, cache in pairs(caches) do
            local wait = cache.wait
            if wait and has_waited_too_long(wait) then
                close_connections(name, cache)
            end
            if wait and wait.periods >= PERIODS_OF_ANOTHER then
                close_older_connections_of_control_plane(cache)
            end
        end
        for _, cache in pairs(caches) do
            cache.has_answered = false
            -- A cache that starts again must not get as many dials at once as it last had connections.
            if not cache.listens then
                allow_dials(cache, cache.more and math.max(cache.more, cache.usual_more))
            elseif cache.more and not cache.has_queue then
                cache.usual_more = cache.more
            end
        end
    end
end

-- How many dials wait for a cache, how many it has been given so far, and the part of its weight that it has.
local function measure(cache)
    local load = { queued = 0, given = 0, weight = 0 }
    for server in pairs(cache.limits) do
        local stats = server:get_stats()
        load.queued, load.given = load.queued + stats.qcur, load.given + stats.stot
        if stats.status:find("^UP") then
            load.weight = math.max(load.weight, server:get_weight() / FULL_WEIGHT)
        end
    end
    return load
end

-- HAProxy picks a cache for a waiting dial again only if its own stops taking any. With a lower weight for
-- that moment, about `part` of them come back.
local function keep_part_of_queue(cache, part)
    for server in pairs(cache.limits) do
        local stats, weight = server:get_stats(), server:get_weight()
        if stats.qcur > 0 and stats.status:find("^UP") then
            local lower = math.max(1, math.floor(weight * part))
            server:set_weight(tostring(lower))
            server:set_drain()
            server:set_ready()
            cache.lowered[server] = { from = weight, to = lower }
        end
    end
end

-- The agent check has usually done this already.
local function restore_weights(cache)
    for server, weight in pairs(cache.lowered) do
        if server:get_weight() == weight.to then
            server:set_weight(tostring(weight.from))
        end
    end
    cache.lowered = {}
end

-- `before` and `loads` are two measurements of all caches, one period apart.
local function even_out(before, loads)
    local best_rate, all_queued, all_rates = 0, 0, 0
    for cache, load in pairs(loads) do
        load.rate = math.max(1, load.given - before[cache].given) * 1000 / SPREAD_PERIOD_MS
        load.best_rate = math.max(load.rate, before[cache].best_rate or 0)
        best_rate, all_queued = math.max(best_rate, load.best_rate), all_queued + load.queued
    end
    for _, load in pairs(loads) do
        -- One with no queue has not shown what it can do.
        all_rates = all_rates + (load.queued > 0 and load.rate or best_rate * load.weight)
    end
    local fair_seconds = all_queued / math.max(1, all_rates)
    for cache, load in pairs(loads) do
        local seconds = load.queued / load.rate
        if seconds > fair_seconds * UNEVEN_FACTOR + UNEVEN_SECONDS then
            -- The same weight would bring the same dials back.
            cache.kept_part = cache.kept_part * fair_seconds / seconds
            keep_part_of_queue(cache, cache.kept_part)
        else
            cache.kept_part = 1
        end
    end
end

-- Dials would otherwise wait for a slow cache until they time out, while the others have nothing to do.
local function spread_queues()
    local before
    while not is_finished() do
        core.msleep(PERIOD_MS)
        local has_queue = false
        for _, cache in pairs(caches) do
            restore_weights(cache)
            has_queue = has_queue or cache.has_queue
            cache.kept_part = cache.has_queue and cache.kept_part or 1
        end
        if has_queue and before then
            core.msleep(SPREAD_PERIOD_MS - PERIOD_MS)
        end
        local loads = has_queue and {} or nil
        for _, cache in pairs(loads and caches or {}) do
            loads[cache] = measure(cache)
        end
        if before and loads then
            even_out(before, loads)
        end
        before = loads
    end
end

core.register_init(function()
    for name, server in pairs(core.backends.listening.servers) do
        local cache = {
            server = server, limits = {}, lowered = {},
            kept_part = 1, listening_since = 0, last_turn = 0, usual_more = 0, kept_connections = 0, is_unheard = true,
        }
        for _, server_name in ipairs({ name, "starting-" .. name }) do
            local carrier = core.backends.caches.servers[server_name]
            cache.limits[carrier] = carrier:get_maxconn()
        end
        caches[name] = cache
        for number = 1, PROBES do
            core.register_task(function() probe(cache, number == 1) end)
        end
    end
    local control_plane = core.backends["control-plane"]
    for name, server in pairs(control_plane and control_plane.servers or {}) do
        if name:find("^apiserver") then
            core.register_task(function() watch_apiserver(server) end)
        end
    end
    core.register_task(watch_silences)
    core.register_task(spread_queues)
end)
