// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

// These interfaces exist for their Go bindings. The OP Stack's npm package predates most of them.

/// @dev The part of the AnchorStateRegistry, which portals have from version 4 on, that a deployment calls.
interface IAnchorStateRegistry {
    function setRespectedGameType(uint32 gameType) external;
    function updateRetirementTimestamp() external;
}

/// @dev A SuperchainConfig whose pauses expire. An identifier is a portal, its lockbox, or zero for every chain.
interface IExpiringPause {
    function pause(address identifier) external;
    function extend(address identifier) external;
    function unpause(address identifier) external;
    /// @return The time at which the pause ends by itself, or zero if there is none.
    function expiration(address identifier) external view returns (uint256);
}

/// @dev A portal that can keep its ETH in another contract.
interface ILockboxPortal {
    error OptimismPortal_GasEstimation();

    function ethLockbox() external view returns (address);
}

/// @dev L1CrossDomainMessenger, which does not revert if its own call fails.
interface IMessenger {
    event FailedRelayedMessage(bytes32 indexed messageHash);

    function successfulMessages(bytes32 messageHash) external view returns (bool);
}
