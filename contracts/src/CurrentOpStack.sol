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
    error SuperchainConfig_AlreadyPaused(address identifier);
    error SuperchainConfig_NotAlreadyPaused(address identifier);
    error SuperchainConfig_OnlyGuardian();

    function pause(address identifier) external;
    function extend(address identifier) external;
    function unpause(address identifier) external;
    /// @return The time at which the pause ends by itself, or zero if there is none.
    function expiration(address identifier) external view returns (uint256);
}

/// @dev A portal that can keep its ETH in another contract, with the errors of a proof and of a finalization.
interface ILockboxPortal {
    /// @dev One argument is the withdrawal's hash. Their order differs between versions of the portal.
    event WithdrawalHeld(bytes32 indexed first, bytes32 indexed second);

    error ETHLockbox_InsufficientBalance();
    error ETHLockbox_Paused();
    error ETHLockbox_Unauthorized();
    error OptimismPortal_AlreadyFinalized();
    error OptimismPortal_BadTarget();
    error OptimismPortal_CallPaused();
    error OptimismPortal_GasEstimation();
    error OptimismPortal_ImproperDisputeGame();
    error OptimismPortal_InvalidDisputeGame();
    error OptimismPortal_InvalidMerkleProof();
    error OptimismPortal_InvalidOutputRootProof();
    error OptimismPortal_InvalidProofTimestamp();
    error OptimismPortal_InvalidRootClaim();
    error OptimismPortal_NoReentrancy();
    error OptimismPortal_NotAllowedOnCGTMode();
    error OptimismPortal_ProofNotOldEnough();
    error OptimismPortal_Unproven();

    function bridgeHook() external view returns (address);
    function ethLockbox() external view returns (address);
}

/// @dev The SystemConfig of a chain whose gas token can be another than ETH.
interface IGasTokenConfig {
    function isCustomGasToken() external view returns (bool);
}

/// @dev The part of a Safe multisignature wallet that lists its modules.
interface ISafe {
    function getModulesPaginated(address start, uint256 pageSize)
        external
        view
        returns (address[] memory modules, address next);
}

/// @dev A module of the guardian's Safe, from version 2 on. Anyone can submit a pause that its deputy has signed.
interface IDeputyPauseModule {
    error DeputyPauseModule_ExecutionFailed(string revertData);
    error DeputyPauseModule_InvalidDeputy();
    error DeputyPauseModule_NonceAlreadyUsed();
    error DeputyPauseModule_SuperchainNotPaused();
    error DeputyPauseModule_Unauthorized();

    function pause(bytes32 nonce, address identifier, bytes calldata signature) external;
    function deputy() external view returns (address);
    function usedNonces(bytes32 nonce) external view returns (bool);
}

/// @dev L1CrossDomainMessenger, which does not revert if its own call fails.
interface IMessenger {
    event FailedRelayedMessage(bytes32 indexed messageHash);

    function successfulMessages(bytes32 messageHash) external view returns (bool);
}
